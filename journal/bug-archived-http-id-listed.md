# producers listed archived HTTP ids with no records

**Found by** an independent model tester of the clients.

**Symptom.** After a repartitioning and 9 idle days, an HTTP id with 50 records was listed with `recordCount` 0.

**Cause.** An HTTP id has a reservation without records in one source partition, whose table a repartitioning freezes. The id is archived in its relay task, so only the reservation remained.

**Fix.** The listing omits a reservation of an earlier generation unless a current task lists the id too.

**Test.** `RepartitionTest.omitsAnHttpIdOfWhichOnlyAFrozenReservationRemains`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
