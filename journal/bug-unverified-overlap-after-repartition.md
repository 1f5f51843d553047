# A producer took another process's records for its own

**Found by.** An independent model tester who followed up untried leads.

**Symptom.** A second process of an id opened during a suspension and paused. The first stored 100 lines, and the job was repartitioned. The second
then exited with 0, with 50 of its 150 different lines stored.

**Cause.** `PartitionStream.truncateTo` dropped buffered records up to the replaced task's final count without comparing the checksum.

**Fix.** Late grants and final positions share one comparison, `PartitionSender.adoptStoredPosition`. A final position beyond the appended records
becomes an overlap.

**Test.** `LateGrantTest.differentRecordsOfTheOlderInstanceAreAMismatch`.
