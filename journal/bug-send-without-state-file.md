# A `send` without `--producer` cannot resume without its state file

**Found by.** A model that surveyed the documented limits.

**Symptom.** An interrupted `send` that is repeated from a pipe, as another user or in another container stores its first lines again.

**Cause.** Nothing names the input, and a second run after a success is new input by design.

**Fix.** None; the bug is open. An id derived from the path or the content would need no state file, but the cluster could not tell the repeat from
another machine's file with the same path and first lines, whose records it would then drop. Both cases send the same bytes, so only `--producer` can
decide between them.

**Test.** `SendRecoveryTest.sendResumesWithoutItsStateFile`, marked as a known issue.
