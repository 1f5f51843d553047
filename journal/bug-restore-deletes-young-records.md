# A restore deleted records within their retention

**Found by** independent model testers of backups and of the storage.

**Symptom.** A cluster had once been off for three days. A restore of its backup into a new cluster deleted all records of a sink with a
retention of two days, though they were a minute old. And the records of a backup that was older than the retention could not be read at
all.

**Cause.** Commit times are in the steady time, which is private to a cluster, and the target compared them with its own. Retention began as
soon as the restored job existed.

**Fix.** A job has a `SinkClock`, an offset to the cluster's steady time, and a backup has the steady time of its cut. This needs format
level 3. For a backup of level 2, the restore takes the latest stored commit time for the time of the cut, so its records count as younger
by the time for which the job had been idle. After `--stopped`, no record expires until the first `job resume`.

**Test.** `RestoredRetentionTest`.

The first version of the fix added the offset when it read a time, but not when it dated a commit. An independent model tester of the fix showed that a
restored job then deleted new records unread. `RestoredRetentionTest` now also sends a record after each restore.

A target at level 2 refused only a job that had a retention. An independent model tester of the operator's tools restored one without: after `cluster finalize`, `read --since` omitted its records, and a retention
that was added later deleted them. Level 2 cannot store the offset, so it now refuses every job of another cluster (`aClusterThatCannotStoreTheAgesRefusesUntilItIsFinalized`).
