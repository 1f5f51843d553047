# Overlapping backups left nothing to restore, or made the older cut the latest

**Found by** independent model testers of backups and of the operator's tools.

**Symptom.** Two runs of `job backup --keep 1` both exited with 0, and the only remaining backup lacked a chunk. Without `--keep`, a slow
backup that another had overtaken counted as the latest.

**Cause.** The deletion chose its chunks before the other run checked them, and deleted them afterwards. The sequence number was taken when
the manifest was written.

**Fix.** A lock would need a timeout, which a paused command outlives. Instead, a deletion announces its chunks and then reads the
manifests, and a backup announces its manifest and then reads the deletions, so one always sees the other. A backup that loses takes a new
cut. The sequence number is read before and after the cut, and equal numbers are ordered by the time of the cut. This costs about ten more
requests for each backup. A chunk whose name a deletion has announced is stored with a suffix, which the previous release reports as
damaged.

**Test.** `InterruptedBackupTest` runs each side before every request of the other.
