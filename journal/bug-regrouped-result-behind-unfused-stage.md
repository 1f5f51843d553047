# An allowed regrouping suspended a job with an unfused `map` behind a window

**Found by** a model reviewer of the fix for regrouped windows.

**Symptom.** A job deployed with `--no-fusion` has a `map` between a window and the next stage of the same key. After an upgrade with `--allow-regrouping` that changes both selectors, it is suspended when the old windows close.

**Cause.** Only the window's task knows that a result has an obsolete key. The `map` task refuses it as a changed key.

**Fix.** On a complete, ordered channel into a stage without a key, such an event has a prefix that no mark can have (`MarkCodec.RegroupedEvent`). It is written only after `cluster finalize`.
Disabling the check for such a job would let a wrong selector reorder records silently.

**Still open.** Channels without event time have no spare encoding for that prefix.

**Cost.** One test for each event on those channels, and 11 bytes for each regrouped one.

**Test.** `EventTimeUpgradeTest.regroupedResultsPassAnUnfusedStageWithoutAKey` and `regroupedResultsPassSeveralStagesWithoutAKey`.
