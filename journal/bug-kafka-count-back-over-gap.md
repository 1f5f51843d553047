# kafka-source --skip-deleted repeated records after a compaction or truncation

**Found by** a model reviewer of the [search for a backup's cut](bug-kafka-cut-among-deleted-records.md), by reading.

**Symptom.** Kafka had deleted a prefix that ended before the cut, and had compacted four later records under an earlier `cleanup.policy`. The connector
exited with 0 after counting back too far. An accepted truncation had the same effect.

**Cause.** The refused position counts records that Kafka no longer has. The connector took all of them for part of the deleted prefix.

**Fix.** `CutFinder` bounds the lost records after the first remaining one: at most one for each offset without a record, and for each truncated offset. A position
now counts truncated offsets, in a field that earlier releases ignore. If that bound cannot move a partition's cut among the remaining records, the count stands.
Otherwise the records after the presumed cut must extend the job's checksum to that of the refused position, or the connector stops and names `--skip-unverified`.
`cleanup.policy` is no longer consulted.

Refusing every gap was rejected, because each transaction marker is one. Checksums alone cannot verify a deletion that extends beyond the cut.

**Cost.** The comparison reads the records once more. A topic with transactions now needs `--skip-unverified` if the deletion passes a partition's cut by fewer
records than the remaining range has markers and aborted records.

**Limit.** A truncation that an earlier release accepted is noticed only if the lost records outnumber the missing offsets. Transaction markers or null values
in the deleted prefix can hide as many truncated records. Nothing stored distinguishes that from a prefix of records.

**Test.** `KafkaRestoreTest.rewindDoesNotCountBackOverAGap` and `rewindDoesNotTakeATruncatedRecordForAnExpiredOne`.
`rewindRepeatsNoRecordAfterATruncationThatThePreviousReleaseAccepted` is marked as a known issue.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
