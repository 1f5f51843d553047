# A `send` that was killed in its last second stored its file twice when repeated

**Found by** an independent model tester of the clients.

**Symptom.** After SIGKILL in the last 0.05 to 1 s, the repeat was new input.

**Cause.** The state file had to be deleted before the producer id was released, and the release waits up to 1 s for the cluster.

**Fix.** Before the release, the state file gets the count and checksum of the records, and a new id. A repeat compares and skips those records
itself. The file is deleted after the client has closed, so only a directory sync and the JVM's exit follow. It costs two more syncs.

That last interval cannot be removed. Let A be the process's last action before it exits:

1. It does A and exits with 0. The next run must store the file again, since a second run is new input.
2. It does A and gets SIGKILL. The next run must store nothing.

Disks and cluster are equal in both; only the parent has the exit code, and a wrapper process has the same last interval. `--producer` has none, since
its repeat never stores anything.

**Test.** `SendRecoveryTest.sendResumesAfterAKillBetweenTheReleaseOfItsIdAndItsExit`.
