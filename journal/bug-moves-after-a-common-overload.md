# An overload of all links or disks moved the tasks of healthy nodes

**Found by** an independent model tester of the core (links), and a review of the journal (disks).

**Symptom.** Five real servers had links of 50 Mbit/s. During one `send` of 200 MB, 3 of 4 runs evacuated two to four healthy nodes.
In the simulation, five disks with syncs of up to 3 s caused 183 moves in six runs of three minutes.

**Cause.** The controller compared each node with the present median. Near the end of a common backlog the median is idle, so the last nodes to finish looked slow.
And any stall reports of a node that were under 5 s apart added up to "its tasks cannot commit", although each of those commits completed.

**Fix.** For 10 s after most nodes had a commit of over a second, late commits and input are no evidence of slowness. In that time, or while the median commit is slow,
a stall counts only if one task reports it for 14 s without a break. The cost: a node whose network is really slow is evacuated up to 20 s later after a common delay.

With 10 s, 2 of 9 runs still evacuated the last node for stalls, and two runs a node whose process the busy machine had paused. The last node has only two congested members of five, so it replaces them, and reports stalls meanwhile.
The 10 s therefore grow with the backlog's duration, up to 20 s. After that, none of 8 runs moved a task, and the `send` took 23 to 31 s.

**What remains.** The slow disks still caused 72 moves with the first version, and 111 with the second on later code. Syncs of 3 s fail the self-check and stall some tasks for over 14 s,
which the controller cannot tell from a faulty node. Every run made progress.

**Failed attempts**, with the moves of the same six runs. Confirming nothing while most servers had recently failed their self-check: 176, because few disks fail it.
Restarting every node's stall whenever most nodes stall: 128, because idle tasks keep the median commit short.

**Test.** `LoadTest.lastNodeToFinishACommonBacklogKeepsItsTasks` and `onlyAContinuousStallMovesTasksWhileMostCommitsAreSlow`.
