# A repartitioning fused and suspended a job whose key changes

**Found by** a model reviewer of the fix for keys that change one to one.

**Symptom.** A job lowercased its key before an unfused `commitArrivalOrder` and `deduplicate`. A repartitioning to equal counts suspended every task, and going back did not help.

**Cause.** Equal counts fused the channel, and a fused stage needs each key to belong to its own partition. Fused stages then change together.

**Fix.** Repartitionings and upgrades keep such a channel unfused (`Planner.createSuccessorPlan`).

**Cost.** Such a job does not gain the speed of fusion from equal counts, even if it changes no key. One that is already fused needs an upgrade to code that keeps the key.

**Test.** `UnfinalizedJobTest.equalPartitionCountsDoNotFuseAChangedKey`.
