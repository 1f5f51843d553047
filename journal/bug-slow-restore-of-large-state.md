# Gigabytes of state take over 30 s to restore

**Found by** a benchmark: after a restart of three servers, 11 GiB took 56 s.

**Cause.** A new owner applies its whole log before it takes input. One task with 2.15 million values of 1,000 bytes took 10.1 to 11.8 s in four restores,
on three servers that shared four cores: 200 MB/s. Its thread used 4 to 5 s of that, collections about 2 s, and the journal's reads 2 s.

**Fix, for failovers.** A task with 1 GiB of state in memory gets a hot standby by default, if the standby's node has room. A copy that outgrows that room is not retried in the same epoch.
With that state, input was acknowledged 1.4 s after the owner was killed, instead of 11.8 s. The cost is the copy's memory and CPU. A restart of all servers took 16.8 s instead of 13.1 to 14.7 s, since the copy competes with the restore.

**Open** for a restart of all nodes, the loss of both owner and standby, nodes without room, and many smaller tasks of one node. Perfectly overlapped reads would at most double the rate, which leaves 11 GiB at the limit.
A bound needs checkpoints that can be read by key, and the log holds only differences in the order of their commits. That format was not attempted.

**Test.** `HotStandbyTest.largeStateHasAStandbyByDefaultIfThereIsRoom`; `LargeRestoreTest` shows the open part.
