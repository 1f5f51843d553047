# A failed kafka-source --skip-deleted prevented a later exact continuation

**Found by** an independent model tester of the [bound on lost records](bug-kafka-count-back-over-gap.md), which introduced it. No release had it.

**Symptom.** After a restore, `--skip-deleted` stopped because the cut was uncertain. It still stopped once Kafka had deleted enough records to make it certain.

**Cause.** The failed run saved the offset after the deleted records with the token before them. The lost records then outnumbered the missing offsets,
which `CutFinder` takes for an uncounted truncation.

**Fix.** During the replay after a restore, only acknowledged records advance the saved offset.

**Cost.** A run with `--skip-unverified` after that failure still needs `--skip-deleted`.

**Test.** `KafkaRestoreTest.rewindDoesNotCountBackOverAGap`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
