# An invalid record was taken for a mark

**Found by** an independent model tester of event time.

**Symptom.** An invalid line with a member `completeBefore` reached no sink, and moved the mark.

**Cause.** Any line that failed to decode and had that member was a mark.

**Fix.** A mark names exactly one field of the record, the producer's.

A reviewing model tester found that this also refused marks whose other fields are `null`, as serializers write them. Those fields no longer count.

**Test.** `UnusualLinesTest.anInvalidRecordIsNoMark` and `aMarkMayHaveNullFields`.
