# `--allow-regrouping` suspended a job unless a sample showed the change

**Found by** a model reviewer of the fixes for regroupings.

**Symptom.** With state of 72fef351, or an alias for one ordinary key, the stage behind a window refused the old keys' results.

**Cause.** A task recorded the regrouping only if the key of a sample had changed.

**Fix.** The job's definition keeps the id of the last upgrade with that option, and each task records that regrouping once.
A first attempt recorded it only during the import, after which a stopped job writes no checkpoint.

**Limit.** The option needs `cluster finalize`.

**Test.** `EventTimeUpgradeTest.anAllowedRegroupingNeedsNoChangedSample` and `anAllowedRegroupingOfAStoppedJobNeedsNoChangedSample`.
