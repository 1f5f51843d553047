# A waiting HTTP page had trimmed records, or lacked stored ones

**Found by.** Two independent model testers.

**Symptom.** For a second after `trim`, a request with `waitMillis` got the deleted records. After 12 repartitionings, one with `waitMillis=10` got
dozens of empty pages before a committed record.

**Cause.** Shared pages were cached without a check, and the wait also ran while the reader was passing replaced partitions.

**Fix.** A request that joins another's page first has the page's partitions confirm that its records are stored; simultaneous requests share that
round trip. The wait is extended while the reader is known to be behind, and ends with 503 if it still is after 20 s.

**Test.** `RecordInterfacesTest.waitingPageHasTheStoredRecordsAndNoTrimmedOnes`.
