# `read --cursor` printed a chunk twice after a kill and a rotation

**Found by.** An independent model tester who followed up untried leads.

**Symptom.** Killed at its first chunk in an empty file, which was then renamed, `read` printed those 1,000 records again and exited with 0.

**Cause.** The pending append identified its file by path and content, which an empty file lacks.

**Fix.** Version 2 of `FILE.pending` has the inode and modification time of an empty output, so a rename or a truncation gives the documented error.
So does a power loss that keeps the first chunk's modification time and none of its bytes, since it looks like a truncation.

**Test.** `RecordOutputTest.rotationAfterAnInterruptedFirstAppendIsAnError`.
