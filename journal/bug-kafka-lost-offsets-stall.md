# A following source stalled after the loss of its state topic

- **Found by** an independent model tester of the connectors.
- **Symptom.** For 60 s it printed nothing, and sent none of 6,000 new records.
- **Cause.** The producer took all records for a repeat, and only `flush` reports a repeat that is too short.
- **Fix.** Without a saved position, the connector continues from the job's bookmark. A replay that reaches the partition's end is flushed, which
  reports a shortfall. That one flush waits for a suspended partition.
- **Test.** `KafkaTopicChangeTest.followingSourceWithoutItsStateStopsAtTheEndOfAShortReplay`.
