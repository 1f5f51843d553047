# A regrouped timer opened a window whose result suspended the job

**Found by** a model reviewer of the fix for [regrouped timers](bug-regrouped-timer-suspends-later-stage.md), which caused it for sessions.

**Symptom.** After `--allow-regrouping`, a session that ended in the next month suspended the stage behind a fused monthly window.

**Cause.** Only windows that start before the checkpointed bound were exempt, and an obsolete key's timer can emit at any later time.

**Fix.** A key stores the end of the last window that was opened while it was obsolete, until that window closes.

**Test.** `EventTimeUpgradeTest.laterStagesAcceptTheWindowsThatRegroupedTimersOpen`.
