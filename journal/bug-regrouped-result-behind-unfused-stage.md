# An allowed regrouping suspends a job with an unfused `map` behind a window (open)

**Found by** a model reviewer of the fix for regrouped windows.

**Symptom.** A job deployed with `--no-fusion` has a `map` between a window and the next stage of the same key. After an upgrade with `--allow-regrouping` that changes both selectors, it is suspended when the old windows close.

**Cause.** Only the window's task knows that a result has an obsolete key. The `map` task refuses it as a changed key.

**Fix.** None yet. The mark must travel with the record, which changes the format of the channel. Disabling the check for such a job would let a wrong selector reorder records silently.

**Test.** `EventTimeUpgradeTest.regroupedResultsPassAnUnfusedStageWithoutAKey`, expected to fail.
