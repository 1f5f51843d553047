# Wrong timestamps accumulated into a derived mark

**Found by** an independent model tester of event time.

**Symptom.** Three single records dated 2099, weeks apart, moved the mark to 2098. The invoice was too small, and all later records were late.

**Cause.** A record behind the mark did not withdraw its device's support, and a stated mark cleared none.

**Fix.** Every record replaces its device's support, and an advancing stated mark clears all of it. Each record now reads the support, which is usually empty or small.

**Test.** `EventTimeProgressTest.wrongTimesDoNotAccumulate`.
