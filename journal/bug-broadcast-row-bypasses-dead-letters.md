# A failing broadcast row bypassed dead letters

**Found by** an independent model tester of event time.

**Symptom.** One row for which the key selector threw suspended every task of the join, also with dead letters.

**Cause.** Rows went to the table without passing the stage's guard.

**Fix.** Such a row is dropped by every task, and partition 0 emits its dead letter.

**Test.** `EventTimeTest.aFailingBroadcastRowIsOneDeadLetter`.
