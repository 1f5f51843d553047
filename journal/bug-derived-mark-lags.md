# A derived mark stayed behind although enough devices had reached a time

**Found by** an independent model tester of event time.

**Symptom.** Two trucks reported 10 February, and a third 20 January and then 10 February. January's invoice never came.

**Cause.** Each derived mark cleared all support, also that for later times.

**Fix.** Support survives a derived mark, until other devices displace it, the least recent first. Keeping it without limit was rejected: devices that send one wrong time and then fall silent would add up over the years.

**Test.** `EventTimeProgressTest.supportForALaterTimeSurvivesADerivedMark`, and the silent devices of `wrongTimesDoNotAccumulate`.
