# After a rolling upgrade, a change of producers closed windows early

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job had run through a rolling upgrade from 72fef351. Replacing its producer gave invoices of 100 instead of 500, and then a suspended task.

**Cause.** A sender's only [tag](bug-upgrade-closes-event-time-early.md) had reached a receiver of the earlier release, which stores none. A mark without a stored tag counted in every deployment.

**Fix.** A task stores every sender's tag when it loads its marks, so such a mark belongs to the deployment that first ran on this release.

**Limit.** That needs one commit on this release before the upgrade, which every drain makes. A task that is suspended throughout has none.

**Cost.** One entry for each link in an epoch's first checkpoint.

**Test.** `EventTimeStateTest.aMarkWithoutATagCountsOnlyInItsDeployment`.
