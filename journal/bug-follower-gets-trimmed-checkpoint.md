# A follower got trimmed records from a superseded owner's last checkpoint

**Found by** the model that wrote [the previous fix](bug-superseded-owner-serves-trimmed-records.md), by reading. Reproduced on simulated nodes only.

**Symptom.** A checkpoint reached its quorum, but the acknowledgments were delayed. A successor took over and trimmed its records. A follower that then asked the previous owner got them.

**Cause.** A read at the end skipped the confirmation of ownership, since the next commit seemed to prove it. That holds only for a checkpoint that is appended after the request.

**Fix.** Such a read is also confirmed while a checkpoint with records of that sink is in flight.

**Cost.** One quorum round trip for such a request, concurrent with the checkpoint that it waits for. The latency was not measured.

**Test.** `SupersededOwnerTest.doesNotReturnTrimmedRecordsOfACheckpointInFlight`.
