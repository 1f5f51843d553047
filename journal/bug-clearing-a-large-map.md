# Clearing a large map exhausted the heap, or failed the task

**Found by** independent model testers of inputs and of request histories.

**Symptom.** `clear()` of 10 million entries in a stage with dead letters, or `state delete`, ended each owner. A clear during a snapshot pass
failed the task with an `IndexOutOfBoundsException`.

**Cause.** `clear()` removed the entries one by one, each with an undo action of about 130 bytes and a removal in the next checkpoint.
The pass also registered a continuation for a map that had become empty, whose slot was then freed.

**Fix.** `clear()` detaches the table, with one undo action. From format level 3 on, the checkpoint holds one marker (keyed state version 3). Until
`cluster finalize` it still lists every removed key. An empty map registers no continuation.

**Test.** `KeyedStoreTest.clearsOfALargeMapSurviveRollbacksSnapshotsAndRestores` and `clearingALargeMapTakesConstantMemoryAndOneSmallSection`.
