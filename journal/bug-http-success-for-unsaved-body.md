# HTTP answered 200 for a body whose last records were not stored

**Found by.** An independent model tester of the clients.

**Symptom.** After a relay had failed with a record unstored, a repeat of 1.4 MiB during a network partition got 200, and 501 of its lines never
reached the sink. In a second case, a 200 with `nextSequence` 2 was followed by `sequence_gap` with `expectedSequence` 1.

**Cause.** A repeat that contained no missing record advanced the start of the missing records in memory, and was answered at once, even by a
superseded relay. The successor restored the old start, so the body's second slice met a gap. The HTTP node took any count at or above the body's
sequence for a success.

**Fix.** Such a repeat is an unfinished transfer until its checkpoint is durable, which also proves ownership, so no answer counts it earlier. That
costs it one checkpoint. Independently, a body succeeds only with a count that covers each slice; a gap inside it gives 503.

**Test.** `RelayTest.answerToARepeatWithoutMissingRecordsSurvivesARestart` and `BulkSubmissionsTest.gapAtALaterSliceIsNotASuccess`.
