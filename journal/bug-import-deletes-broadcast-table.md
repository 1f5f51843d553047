# An import could delete a broadcast table

**Found by** an independent model tester of event time, by reading the code.

**Symptom.** In a test of the chain, a join lost its table when it imported the log of a task that had dropped that table. No sequence of commands is known to do so.

**Cause.** Rows have the same names in all tasks, so one task's logged deletions applied to another's rows.

**Fix.** A task drops other stages' entries without logging that.

**Test.** `EventTimeStateTest.aBroadcastTableSurvivesTheImportOfATaskThatDroppedIt`.
