# Shared HTTP pages read each partition's oldest block

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** Eight followers at the end of a sink made the nodes read 311 MB instead of 0.6 MB. No release had this bug.

**Cause.** The check of a shared page against trims asked for the first stored offset, which reads a block.

**Fix.** It asks for the deleted offset, which is in memory. That suffices, since only deletions after the fetch matter.

**Test.** `RecordInterfacesTest.sharedPageDoesNotReadTheOldestBlock`.
