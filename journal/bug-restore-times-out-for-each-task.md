# A restore timed out once for each task of a dead server

**Problem.** Seed 9100147 on c40b76b4 did not finish a restore within 60 s. It was first listed as a hang. The trace showed steady progress, with a pause of 3 s after every few logs.

**Cause.** The client caches each task's owner, and forgot only the task whose request had failed. Two servers had been destroyed after the first logs were written, so each of their tasks cost a timeout, four at a time.

**Fix.** A failure forgets every task of that owner. Backups share that code. `InterruptedBackupTest` restores 90 tasks beside a silent server.
