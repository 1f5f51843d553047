# The older process of a producer id fenced the newer one

**Found by.** An independent model tester of the clients.

**Symptom.** Both opened during a suspension. After the resume the older one stored its records first, and both failed with `producer_fenced`.

**Cause.** A late grant with more records than the instance had appended was taken for the work of a successor, although a successor would have made
the claim fail.

**Fix.** The surplus is an overlap, as if it had been stored before the instance opened: nothing of it is acknowledged, and no further batch starts,
until it has matched. A pending flush fails like a new one.

**Test.** `LateGrantTest.furtherRecordsOfTheOlderInstanceAreAnOverlap`.
