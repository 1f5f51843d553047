# An allowed regrouping suspended the stage behind `aggregateSessions`

**Found by** a model reviewer of the fix for regrouped windows.

**Symptom.** After an upgrade with `--allow-regrouping`, the job was suspended when the old keys' sessions closed.

**Cause.** Only the results of `aggregateWindows` were exempt from the next stage's check of the key.

**Fix.** The checkpointed bound also covers open sessions, and those that waiting events will open (`WindowResults`).

**Cost.** Sessions that start before that bound are not checked for a changed key.

**Test.** `EventTimeUpgradeTest.laterStagesAcceptTheResultsOfRegroupedSessions`.
