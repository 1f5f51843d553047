# A restart accepted a truncation

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** With one job partition suspended during an unclean election, a plain restart sent 43 records twice.
- **Cause.** Only the end of the stored prefix was validated, not the stored records after it.
- **Fix.** The last stored record's offset and epoch are validated too. `--accept-truncation` removes the truncated entries, so it is needed once.
- **Test.** `KafkaTopicChangeTest.sourceStopsAtATruncationBeyondItsSavedOffset`.
