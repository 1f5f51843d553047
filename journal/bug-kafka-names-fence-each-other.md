# Two kafka-source names with the same producer ids fenced each other for ever

**Found by** a model reviewer of the connectors.

**Symptom.** With `--continue-from` and a running predecessor, both connectors kept retrying.

**Cause.** The state topic decided which instance was newer, but two names have two state topics.

**Fix.** A connector also writes the bookmark of the name whose producer ids it uses. When it reconnects and finds another name there, it exits.

**Test.** `KafkaRestoreTest.successorWithAnotherNameEndsItsRunningPredecessor`.
