# A shard that a closed connection had lost waited behind a long socket queue

**Found by** a review of the log's writer, after `ConnectionLossTest` took 17.8 s instead of under 5 s on a busy machine.

**Symptom.** In the simulation, a write was still unconfirmed 5 s after a reconnection if other traffic kept 1 MiB queued on each connection.

**Cause.** A retransmission waits until under 256 KiB are queued, so that duplicates do not add to congestion. That also held a shard whose only copy was lost.
Congestion delays the replacement of members by up to 15 s, so nothing ended the wait sooner.

**Fix.** The writer records when it sent each member's shard. If that member has connected since, the shard has the queue limit of a first transmission, 8 MiB.
Under congestion, only such members get a retransmission. The cost: a shard that was queued while its connection was being opened may be sent twice.

This does not explain the 17.8 s. That run's output was at least 10 s late before the partition began. On two shared cores the test took 14.7 and 18.9 s,
with output in every second and no writer stalled beyond 2 s after the healing: the cluster lacked the CPU to catch up.

**Test.** `CongestionTest.repeatsTheShardsThatAClosedConnectionHasLost`.
