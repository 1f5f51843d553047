# kafka-sink repeated records after Kafka had lost its cursor

**Found by** an independent model tester of the clients, as part of [an earlier bug](bug-kafka-sink-unclean-election.md).

**Symptom.** After an unclean election of the state topic, a connector that started or reconnected wrote committed records again.

**Cause.** The state topic inherited `unclean.leader.election.enable=true` from the data topic, and each session trusted its content.

**Fix.** A sink creates its state topic with that setting disabled. A reconnecting process writes its last committed position again. If its last commit had no
result and the state lacks it, a `read_committed` read of that transaction's last record decides.

**Cost.** The sink waits while all in-sync replicas of a new state topic are down, even if the data topic allows unclean elections. After a commit without a result,
it may wait for another producer's open transaction, as that partition's consumers do.

**Still open.** A new process repeats records if the state topic was truncated anyway: an existing one allows unclean elections, an operator forced one, or all
replicas lost power. A running process exits if the truncation also removed its claim of ownership. With today's records no check is exact: a consumer sees the same two topics if the lost transactions
never happened and a connector of another name wrote equal records. These designs were rejected without being built:

| Option | Why not |
|---|---|
| Stop at any committed record after the saved offset | Stops every start on a shared topic, and after a return from the previous release |
| Name the connector in a header of each record | Changes the output, and each start must read all that other producers wrote since |
| Compare the partitions' producer states | They also count aborted transactions, and expire after a day |
| Commit a counter as a consumer group's offset | Needs a permission that existing connectors lack, expires, and shares the power loss |
| Change the setting of an existing state topic | Needs another permission, and may override the operator's choice |

**Test.** `KafkaTopicChangeTest.sinkDisablesUncleanElectionsOfItsStateTopic`, `reconnectingSinkRestoresItsLostCursor` and
`sinkFindsTheOutcomeOfATransactionWithoutItsCursor`; `sinkRepeatsNoRecordAfterKafkaHasLostItsCursor` is marked as a known issue.
