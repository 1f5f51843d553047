# A reader without a cursor failed with `cursor_trimmed`

**Found by.** An independent model tester of the clients.

**Symptom.** If a later generation of a sink had deleted records while an earlier one still had some, `read` stopped after the earlier ones. Release
1b45a35 left sinks in that state, and so did `trim` with the cursor of a reader of one partition, which also took newer records from keys that kept
older ones.

**Cause.** After its first batch, the reader expected every later generation to start at offset 0. `trim` deleted in all generations at once, whatever
the cursor had left out.

**Fix.** Before its first batch, the reader asks the later partitions where they start, so only deletions after that are a gap. This costs one block
read for each of them. Skipping the earlier generation was rejected, since it may hold records that nobody has read. `trim` goes through the
generations in order, and fails with `older_records_remain` at one whose predecessors still have records. The tester's script expected that trim to
exit with 0; its copy expects the error, and checks that no key has a gap.

**Test.** `ReaderProtocolTest.readerWithoutCursorGetsAllStoredRecordsIfOnlyALaterGenerationIsTrimmed` and
`trimKeepsNewerRecordsWhileAnEarlierGenerationHasOlderOnes`.
