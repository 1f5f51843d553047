# read --since omitted the first records after its time

**Found by** a model tester of the default settings.

**Symptom.** After a restart with one clock 3 s slow, 62 to 107 records of the first 3 s were missing. With correct clocks, 1 or 2 were.

**Cause.** The cluster's time starts at the slowest clock of the first majority, less the delay of its report. The time was moved back only while clocks differed by more than 5 s.

**Fix.** It is always moved back by those 5 s. Subtracting only the measured spread would return fewer old records, but the spread at the time of a commit is not stored, and a later one says nothing about it.

**Cost.** Every such read begins 5 s early. A cursor for a time up to 5 s after a backup therefore precedes its cut, and stays valid after a restore, with no record skipped. Errors of all clocks at once remain [a known issue](bug-since-after-wrong-clocks.md): no clock is then known to be right.

**Test.** `TimeCursorTest.includesARecordRightAfterTheTimeDespiteAToleratedClockError`.
