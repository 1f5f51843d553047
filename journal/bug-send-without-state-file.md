# A `send` without `--producer` cannot resume without its state file

**Found by.** A model that surveyed the documented limits.

**Symptom.** An interrupted `send` that is repeated from a pipe, as another user or in another container stores its first lines again.

**Cause.** Nothing names the input, and a second run after a success is new input by design.

**Fix.** None; the bug is open. An id derived from the path or the content would need no state file, but the cluster could not tell the repeat from
another machine's file with the same path and first lines, whose records it would then drop. Both cases send the same bytes, so only `--producer` can
decide between them.

The two histories, in which the second process has the same arguments, input and files, and the cluster the same state:

1. A container sends `a`, and is killed. Its replacement repeats the input, `a b`. The job must have `a b`.
2. A container sends `a`, and is killed. Another one sends its own input, `a b`. The job must have `a a b`.

The same holds for two pipes of one user, so a state file for standard input would drop a record in the second history.

**Test.** `SendRecoveryTest.sendResumesWithoutItsStateFile`, marked as a known issue.
