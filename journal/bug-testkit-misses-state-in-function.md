# The testkit missed state in a function's field

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `filter` with a set in a field passed 20 seeds, and gave duplicates on a cluster after one kill.

**Cause.** Restored tasks reused the objects that `define` had created.

**Fix.** Each start of a task runs `define` again.

**Test.** `JobTesterTest.findsStateInAFunctionsField`.
