# HTTP refused repeats that it promises to compare

**Found by.** An independent model tester of the clients.

**Symptom.** `unverifiable_repeat` came for two requests that were repeated as one body above 1 MiB, for such a body from before an upgrade, and for
the last request of an archived id.

**Cause.** Each 1 MiB slice needed checksums at its own ends. The archive kept only an id's end position, and the history lacked the start of a
request that began with an overlap.

**Fix.** If a slice cannot be compared, the whole body is. The history keeps where a request began. The boundaries of the last eight requests are
archived as rows of the existing format under derived ids, 20 bytes each, which do not count against the limit of ids.

**Test.** `BulkSubmissionsTest.comparesTheWholeBodyIfASliceIsUnverifiable`,
`RequestChecksumsTest.requestThatBeganWithAnOverlapCanBeRepeatedWithoutRecordHashes` and
`ProducerTableTest.archiveKeepsTheRequestBoundariesOfHttpProducersWithoutCountingThem`.
