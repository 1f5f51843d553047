# `read --cursor` took a full disk for a rotation

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** After a failed append to an empty file on a full disk, every repeat failed with "has changed since". No release had this bug.

**Cause.** The journal identifies an empty file by its inode and modification time, and a failed write changes that time.

**Fix.** An append that wrote nothing resets the time. Rewriting the journal could need space on the same disk, and deleting it would repeat lines if the
append completes an earlier one. Only the owner of the file can reset the time; for other users the error and its remedy remain.

**Test.** `RecordOutputTest.appendOnAFullDiskKeepsTheModificationTimeOfAnEmptyFile`.
