# The documented `--idle 2d` was refused

**Found by.** An independent model tester who followed up untried leads.

**Symptom.** `producers` and `retire-producer` exited with 2.

**Cause.** The option had the default converter, for ISO 8601.

**Fix.** It also parses ages as `--retention` does.

**Test.** `MainTest.invalidCommandPrintsItsCauseWithoutStackTrace`.
