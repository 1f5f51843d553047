# kafka-source sent its topic again to a source that was removed and added again

**Found by** an independent model tester of the connectors.

**Symptom.** After an upgrade that removed a source was undone, the sink had 210 records for 110, with exit code 0.

**Cause.** Every `position_ahead` was taken for a restore, in which state and sinks have gone back too.

**Fix.** A position whose tasks precede the source's first generation is refused, like that of another source.

**Test.** `KafkaRestoreTest.sourceThatWasAddedAgainIsNotTakenForARestoredOne`.
