# A machine with several servers failed as several machines

**Found by** a review of the manual.

**Symptom.** Five servers ran on three machines, three of them on one. After that machine was destroyed, `send` and `read` no longer worked, although two of three machines were healthy.

**Cause.** Raft, the stripes, the cluster clock and the check of `cluster remove` all counted servers.

**Fix.** `MachineQuota` is the highest number of servers for each machine with which a minority of machines is a minority of servers. All four count only servers within it.
The others are Raft learners, and replace a server of their machine that is down. Segments that exceed the quota are copied. `status` counts the machines of the actual voters and members,
so it promises the tolerance only after that copy.

One server for each machine, the first design, would have ended the tolerance of clusters on one host, and moved the data of balanced clusters for no gain. The quota leaves both unchanged.

**Cost.** Servers beyond the quota add no disk capacity. A cluster of 3, 1 and 1 servers no longer survives the loss of its two small machines, which are a majority.
A machine whose storing server is down also counts as failed. An independent model tester killed that server and, 9 s later, a small machine: input stalled with three of five servers running.
With 45 s between them the repair had ended and the job continued, although `status` still counted both as failed.
Earlier releases would undo the changes, so the quota starts at format level 3.

**Test.** `SharedMachineTest`.
