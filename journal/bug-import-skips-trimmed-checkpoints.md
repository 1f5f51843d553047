# An import could skip trimmed checkpoints

**Found by** an independent model tester of the operator's tools, by reading. It was not reproduced on a cluster.

**Symptom.** Deleted keys could return after a repartitioning, if the old task's log got a higher first index during the import.

**Cause.** A read of a trimmed index continued at the first remaining one, and only standbys checked for that gap. A read that a trim had emptied also looked like the end of the log.

**Fix.** Every replay fails at a gap, so the task starts again. An emptied read is a transient failure.

**Test.** `CheckpointReplayTest`, for the gap.
