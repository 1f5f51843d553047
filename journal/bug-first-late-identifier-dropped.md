# `deduplicate` silently dropped a key's first late record

**Found by** a model reviewer of the fix for [sparse identifiers](bug-sparse-identifiers-suspend-job.md), which caused it.

**Symptom.** In a job of 0.1.0 with `deduplicate` behind an order of arrival, identifier 1 was dropped after 0, 2, ..., 598.
That fix had also added a record to the workload of the test for this case, which hid the loss.

**Cause.** An identifier among forgotten gaps counted as a repeat unless its key had filled a gap before. That was a guess.

**Fix.** Such an identifier is always an exception again. To make that rarer, gaps are stored as variable-length distances: the same 4 KiB hold
2,048 gaps between small numbers, or 1,365 between milliseconds that are a second apart, instead of 256.

| Rejected | Because |
|---|---|
| Keeping every gap | The state of a correct job with sparse identifiers would grow with every record, forever |
| A Bloom filter of old identifiers | Its false positives drop records silently |

**Cost.** A true repeat from before those gaps suspends its task, or becomes a dead letter. No bounded state can tell it from a new record.
Gaps from before this release, or lost by a restart before `cluster finalize`, still count as seen: no checkpoint has them.

**Test.** `EarlierReleaseJobTest`: `aKeysFirstLateIdentifierBehindManyGapsPassesOnce` has the original workload, and requires the record to be counted instead of refused.
`anIdentifierBehindTooManyGapsIsAnException` has the original assertion, beyond the new limit. Also `everyLateIdentifierIsCountedOrADeadLetter`. `aRepeatBehindTooManyGapsIsDropped` shows the cost.
