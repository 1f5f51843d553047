# `state delete` left a key's sorted runs

**Found by** an independent model tester who reviewed the fixes.

**Symptom.** After the deletion of a key whose windows had opened out of order, its next mark suspended the task with a `NullPointerException`. No release had this bug.

**Cause.** The runs of the external sort are internal state, and the window operator did not expose them to the state tools. The sorting operator exposed only their first 1 MiB, so a deletion left the rest.

**Fix.** Both operators expose their runs, and an edit clears what remains in them.

**Test.** `EventTimeStateTest.deletingAKeyRemovesAllOfItsWindows` and `deletingAKeyRemovesRunsThatAreTooLargeToPrint`.
