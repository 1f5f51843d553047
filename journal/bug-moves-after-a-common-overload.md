# An overload of all links or disks moved the tasks of healthy nodes

**Found by** an independent model tester of the core (links), and a review of the journal (disks).

**Symptom.** Five real servers had links of 50 Mbit/s. During one `send` of 200 MB, 3 of 4 runs evacuated two to four healthy nodes.
In the simulation, five disks with syncs of up to 3 s caused 183 moves in six runs of three minutes.

**Cause.** The controller compared each node with the present median. Near the end of a common backlog the median is idle, so the last nodes to finish looked slow.
And any stall reports of a node that were under 5 s apart added up to "its tasks cannot commit", although each of those commits completed.

**Fix.** For 10 s after most nodes had a commit of over a second, late commits and input are no evidence of slowness. In that time, or while the median commit is slow,
a stall counts only if one task reports it for 14 s without a break. The cost: a node whose network is really slow is evacuated up to 10 s later after a common delay.

**Failed attempts**, with the moves of the same six runs. Confirming nothing while most servers had recently failed their self-check: 176, because few disks fail it.
Restarting every node's stall whenever most nodes stall: 128, because idle tasks keep the median commit short.

**Test.** `LoadTest.lastNodeToFinishACommonBacklogKeepsItsTasks` and `onlyAContinuousStallMovesTasksWhileMostCommitsAreSlow`.
