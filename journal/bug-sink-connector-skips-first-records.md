# A sink connector skipped its first records

**Found by** an independent model tester of the connectors.

**Symptom.** Records that expired during an outage before the first commit were skipped without an error.

**Cause.** No cursor was saved without records, so each retry began at the oldest stored record.

**Fix.** The first offsets are saved as soon as the reader has them, in a transaction without records. The process also keeps
them, because that commit can fail.

**Test.** `StartPositionTest`.
