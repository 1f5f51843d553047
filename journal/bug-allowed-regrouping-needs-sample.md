# `--allow-regrouping` suspended a job unless a sample showed the change

**Found by** a model reviewer of the fixes for regroupings.

**Symptom.** With state of 72fef351, or an alias for one ordinary key, the stage behind a window refused the old keys' results.

**Cause.** A task recorded the regrouping only if the key of a sample had changed.

**Fix.** The upgrade stores the option, and each importing task then records the regrouping.

**Limit.** The option needs `cluster finalize`. A task that fails between the upgrade's commit and its first checkpoint again depends on its samples.
So does a stopped job (`anAllowedRegroupingOfAStoppedJobNeedsNoChangedSample`, expected to fail). The fix left to try keeps the option in the committed definition.

**Test.** `EventTimeUpgradeTest.anAllowedRegroupingNeedsNoChangedSample`.
