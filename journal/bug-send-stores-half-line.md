# `send` stored half a line if its writer paused for 5 s

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `alice,25` was stored instead of `alice,2500`, with exit code 0.

**Cause.** Five seconds without a change were taken for the end of the file.

**Fix.** The line also waits while a process has the file open for writing. After 30 s `send` exits with 1 instead of waiting for ever, since that
process may be its own caller; the earlier lines are saved, and a repeat resumes. A writer that `/proc` does not show (another user's, another
machine's, or one that closes the file between writes) cannot be told from a finished one. Refusing every unterminated line would cover those, but
also refuse files as many editors save them; `--follow` does that.

**Test.** `GrowingFileStreamTest.unterminatedLineOfAFileThatIsOpenForWritingIsNotARecord`.
