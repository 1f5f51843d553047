# One large state value ended every node in turn

**Found by** an independent model tester of inputs.

**Symptom.** A `ValueState<List<String>>` of 92 MB exhausted a heap of 704 MiB, on each owner in turn: 14 exits in 63 s.

**Cause.** The state limit counts a value once. Its decoded form, the codec's buffer, the section and the log entries each hold another copy,
and the allocation that failed was outside a stage.

**Fix.** An encoded value, list element, map key or map value may have a sixteenth of the node's state limit, between 4 and 512 MiB. A larger one throws
`JobLimitError` in the stage, so the task is suspended with the stage and record. It is no exception, because a record must not become a dead letter
for the size of one node's heap. A larger value that is already stored is still restored and read.

The first fix also refused to replace such a value with a smaller one, which a reviewer found by a rolling upgrade. A replacement that does not grow is now
accepted (`KeyedStoreTest.aRestoredValueAboveTheSizeLimitCanBeReplacedButCannotGrow`).

**Test.** `KeyedStoreTest.aValueTooLargeForACheckpointIsRefusedInEveryKindOfState`.
