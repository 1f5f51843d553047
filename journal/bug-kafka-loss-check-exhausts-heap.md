# kafka-sink ran out of memory at every start

**Found by** an independent model tester of the [check for lost records](bug-kafka-sink-unclean-election.md), which introduced it. No release had it.

**Symptom.** After another producer had appended 17 MB to each of 64 partitions, the connector exited with `OutOfMemoryError` in a heap of 512 MB.

**Cause.** The check paused each partition that it had read. The consumer retains a paused partition's fetched data, about 8 MB.

**Fix.** A checked partition is unassigned, and this consumer's responses are limited to 256 KiB or one batch.

**Test.** `KafkaLivenessTest.sinkBoundsTheMemoryOfItsCheckForLostRecords`.
