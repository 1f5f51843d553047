# An abort in an upgrade's first second failed

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job abort` found no unfinished upgrade, and the upgrade proceeded.

**Cause.** The check of the jar was recorded in the metadata only after one second.

**Fix.** It is recorded when it starts. An upgrade costs one more metadata commit, and a refused one two.

**Test.** `ReconfigurationTest.abortCancelsAnUpgradeAtTheStartOfItsCheck`.
