# An invalid record was taken for a mark

**Found by** an independent model tester of event time.

**Symptom.** An invalid line with a member `completeBefore` reached no sink, and moved the mark.

**Cause.** Any line that failed to decode and had that member was a mark.

**Fix.** A mark names exactly one field of the record, the producer's.

**Test.** `UnusualLinesTest.anInvalidRecordIsNoMark`.
