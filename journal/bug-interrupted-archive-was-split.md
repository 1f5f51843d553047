# An interruption split the archive of a witness

**Found by** an independent model reviewer of [the fix for reverted disks](bug-reverted-disk-is-trusted.md). No release had this bug.

**Symptom.** A server that was killed between its two renames left `abandoned/N1/controller` and `abandoned/N2/journal`. `salvage` of either printed none of 2,000 records, and `status` advised deleting one.

**Cause.** Each run named the archive after its own incarnation.

**Fix.** A run continues an archive that lacks the journals. The Raft store that it has created meanwhile moves there under another name.

**Test.** `RevertedDiskTest`.
