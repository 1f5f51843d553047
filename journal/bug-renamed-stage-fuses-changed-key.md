# A renamed stage, or one without `deduplicate`, was fused behind a changed key

**Found by** a model reviewer of the fix that keeps such a channel unfused.

**Symptom.** A job lowercased its key before an unfused `commitArrivalOrder`. Renaming that stage suspended it, as did a repartitioning to equal counts if no `deduplicate` followed.

**Cause.** The planner looked for the stage under its old name, and only before a `deduplicate`.

**Fix.** `Planner.createSuccessorPlan` applies the renamings, and keeps every unfused ordered channel into such a stage unfused.

**Cost.** Such a channel does not gain the speed of fusion from equal counts.

**Test.** `UnfinalizedJobTest.aRenamedStageWithAChangedKeyStaysUnfused`.
