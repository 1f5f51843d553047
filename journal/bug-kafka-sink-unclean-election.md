# kafka-sink does not notice an unclean leader election

**Found by** an independent model tester of the clients.

**Symptom.** With `unclean.leader.election.enable=true`, such an election left 200 of 300 records if it hit the data topic, and 400 if it hit the state topic. The connector printed nothing.

**Cause.** Kafka loses acknowledged writes of one topic, which exactly-once delivery excludes. The saved cursor has no Kafka offset by which the connector could notice that.

**Still open.** No fix was attempted, and there is no test. These options were considered:

| Option | What it lacks |
|---|---|
| Stop if a partition's offset does not rise | A restarted connector continues silently |
| Write the cursor with each heartbeat | A connector that restarts first reads the older one |
| Save each data partition's last offset and leader epoch with the cursor | It detects only a loss in the data topic, and needs a new format and an option that accepts the loss |
