# An allowed regrouping suspended the stage behind an event-time timer

**Found by** a model reviewer of the fix for [regrouped sessions](bug-regrouped-session-suspends-later-stage.md), by reading.

**Symptom.** After `--allow-regrouping`, a timer of an event-time `process` emitted under its old key, and the next keyed stage suspended the job.

**Cause.** Only windows and sessions were exempt from the next stage's check of the key.

**Fix.** The checkpointed bound covers every event-time timer, which replaces the special case of sessions. A timer can set another beyond any bound, so an obsolete key
with timers also has a flag, until its last timer fires or a record selects that key (`SortingOperator`). Exempting all timers for good would hide a wrong selector for good.

**Still open.** A timer on the cluster's clock that emits under an old key still suspends the next stage. Clearing such a flag would cost every record of every keyed stage a state access.

**Cost.** Timers before that bound, and those that they set, are not checked for a changed key.

**Test.** `EventTimeUpgradeTest.laterStagesAcceptTheResultsOfRegroupedTimers`. `laterStagesAcceptTheResultsOfRegroupedClockTimers` shows what is open.
