# Restoring a large backup ended a majority of the servers

**Found by** an independent model tester of the core.

**Symptom.** `job restore` of a million keys into heaps of 256 MiB ended two of three servers.

**Cause.** A restored job has no recorded state size, and a restore had no memory limit.

**Fix.** A restore [spills keys](bug-keys-fill-state-limit.md). If the state cannot spill, it waits at 13/8 of the state limit. The first version spilled only after each section: with a longer timeout, the case still ended two servers after about 3 minutes. It now spills within a section too, and new keys count as uncommitted changes, which bounds a section.

With that, the servers stayed up, but the restore failed while it joined a large checkpoint. Such a checkpoint now displaces state to the disk, and the case's restore succeeded in about 90 s, in one run.

**Test.** `KeySpillerTest.keysFarBeyondTheLimitStayOnDiskInARestoreAndAScan` and `aRestoreSpillsWithinOneLargeSection`.
