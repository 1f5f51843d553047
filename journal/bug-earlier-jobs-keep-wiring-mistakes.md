# Jobs of earlier releases kept dropping and reordering records

**Found by** a model's survey of the documented limits.

**Symptom.** A deployed graph that the checker now rejects kept its wrong results, with only a warning in `status`.

**Cause.** Such a job is promised to keep running, and the new rules applied only at a deploy.

**Fix.** The rules are conservative, so stopping these jobs would stop correct ones too. Two mistakes are handled for each record instead.

| Mistake | Now |
|---|---|
| `deduplicate` behind an order of arrival | It stores each key's last 4 KiB of gaps, and passes a record that fills one (`IdentifierGaps`). An identifier among older gaps is an exception |
| A key of another schema, or one behind merged partitions in a job of 0.1.0 | A record from a second sender of a key with state is an exception (`KeySenders`) |

**Still open.** A flow that is split and joined again, a repeat that gets another result, and two spellings that merged partitions put into one sender leave no trace at the receiver:
records carry neither their source position nor a repeat flag. Adding those changes the stored channel records, which needs the same drain as an upgrade to a corrected jar. That upgrade keeps the state.
A fused channel of 0.1.0 still passes a record that cannot be encoded; the record arrives whole, and a check would only suspend a correct job.

**Cost.** State for each key, only in these jobs. It is in memory until `cluster finalize`, and gaps from before a restart or this release count as seen.

**Test.** `EarlierReleaseJobTest`, whose `aSplitFlowKeepsItsOrder`, `aRepeatWithAnotherResultIsCountedOnce` and `aSecondSpellingBehindMergedPartitionsIsNotDropped` show what is open.
