# `send` stored half a line if its writer paused for 5 s

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `alice,25` was stored instead of `alice,2500`, with exit code 0.

**Cause.** Five seconds without a change were taken for the end of the file.

**Fix.** The line also waits while a process has the file open for writing. After 30 s `send` exits with 1 instead of waiting for ever, since that
process may be its own caller; the earlier lines are saved, and a repeat resumes. A writer that `/proc` does not show (another user's, another
machine's, or one that closes the file between writes) cannot be told from a finished one. Refusing every unterminated line would cover those, but
also refuse files as many editors save them; `--follow` does that.

No rule can decide the remaining case, since the file and all visible processes are equal for as long as `send` waits:

1. An editor has saved `bob,12` and exited. `send` must store it.
2. A script has appended `bob,12` and closed the file, and appends `00` after `send` has exited. `send` must not store it.

Accepting a line whose only writer is an ancestor of `send` was rejected for the same reason: a caller that has flushed a finished file looks like one
whose buffer still holds the rest of the line. There the error names the process and both remedies, and nothing wrong is stored.

**Test.** `GrowingFileStreamTest.unterminatedLineOfAFileThatIsOpenForWritingIsNotARecord`.
