# A producer that was added again stayed ended

**Found by** an independent model tester of the operator's tools.

**Symptom.** A producer sent `infinity`, one upgrade removed it, and another added it with a start time. All its records were late, and an invoice had 100 instead of 500.

**Cause.** The removal kept the producer's mark, which outranked the new start time.

**Fix.** After a restore, the stage clears the mark and the device support of every undeclared producer. This also covers producers that an earlier release removed. It costs one pass over the task's keys at each start.

**Test.** `EventTimeProgressTest.anEndedProducerThatIsRemovedAndAddedBeginsAtItsStartTime`.
