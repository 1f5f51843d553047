# An allowed regrouping suspended the stage behind a window

**Found by** a model reviewer of the check of key selectors, as a lead; the developer reproduced it.

**Symptom.** An upgrade with `--allow-regrouping` lowercased a key in every selector. The job was suspended later, when the old windows closed.

**Cause.** Their results are emitted under the old keys, which the next keyed stage refused. Only waiting records were exempt from that check, and a window stores none.

**Fix.** A task whose samples show a changed key checkpoints the latest end of its open windows. Later stages accept the results of the windows that start before it.

**Cost.** Those results are not checked for a changed key. If no sample shows the change, the job is still suspended; an upgrade with `--allow-mixed-versions` that restores the later selector continues it.

**Test.** `EventTimeUpgradeTest.laterStagesAcceptTheResultsOfRegroupedWindows`.
