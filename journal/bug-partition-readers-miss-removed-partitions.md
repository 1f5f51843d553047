# Readers of single partitions missed those that a repartitioning removed

**Found by.** An independent model tester of the clients.

**Symptom.** After a repartitioning from 4 to 2, the readers of partitions 2 and 3 were refused with records left after their cursors, and `read
--partitions 0,1` exited with 0 after 2,000 of 3,000 records.

**Cause.** The selection was checked against the current generation, and applied by number to all of them.

**Fix.** A reader with a cursor keeps its numbers, and a follower whose numbers are gone waits for them. A reader that begins later also gets the
removed partitions, modulo each smaller count. Applying that rule to all readers was rejected, since reader 0 would repeat what reader 2 had read. So
the cursor records the generation in which its reader began, in a format 4 that only such cursors use.

**Test.** `ReaderProtocolTest.readersOfSinglePartitionsGetEachRecordOnceAcrossRepartitionings`.

Readers now follow hash ranges instead of numbers, with other tests; see [range-map.md](range-map.md).
