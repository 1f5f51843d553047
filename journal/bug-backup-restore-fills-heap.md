# Restoring a large backup ended a majority of the servers

**Found by** an independent model tester of the core.

**Symptom.** `job restore` of a million keys into heaps of 256 MiB ended two of three servers.

**Cause.** A restored job has no recorded state size, and a restore had no memory limit.

**Fix.** A restore [spills keys](bug-keys-fill-state-limit.md). If the state cannot spill, it waits at 13/8 of the state limit.

**Test.** `KeySpillerTest.keysFarBeyondTheLimitStayOnDiskInARestoreAndAScan`.
