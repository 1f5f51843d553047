# A backup of format level 2 makes an idle job's records younger

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** After a restore into another cluster, `--since` also returned older records, and records expired late, by the time for which the job was idle
before the cut.

**Cause.** Such a backup has commit times in the steady time of the original cluster, but the cut only as a time of day. The restore takes the last write for
the cut.

**Fix.** None. A job that was idle for eight hours cannot be told from one whose cluster has a steady time eight hours behind, as after a long outage. Assuming
the first skips and deletes records of the second, which is the worse error. Backups of level 3 store the missing time.

**Test.** `RestoredRetentionTest.recordsOfAnIdleJobKeepTheirAgeInABackupOfLevel2`, a known issue.
