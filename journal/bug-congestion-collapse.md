# Slow links caused a congestion collapse and failovers

**Found by** an independent model tester of the core.

**Symptom.** With five servers on links of 100 Mbit/s, one `send` of 200 MB put 2.1 to 4.7 GB on the network and failed over healthy servers. At 50 Mbit/s, a restart took 74 s or longer.

**Cause.** A reply that waited behind data was treated as lost. Shards were retransmitted, members replaced, reads hedged and nodes declared down, and each of these added traffic.

**Fix.** A connection is congested if it still delivers bytes, but a frame takes over 50 ms or 1 MiB is queued. A probe of such a peer lasts up to 11 times as long. While most members of a log
are congested, its writer waits up to 15 s before any of those reactions, and its reads are not hedged; a single slow member is still replaced. `TCP_NOTSENT_LOWAT` keeps at most 512 KiB
unsent in the kernel, where urgent frames cannot overtake. Limiting concurrent restores alone had not helped: 100 s and 2.6 GB.

In one run each, the `send` then took 14.5 s and 0.8 GB, and the restart 22 s and 0.4 GB, without a failover. The cost: a congested node that falls silent still counts as congested for 1.5 s.

At 50 Mbit/s the `send` took 25 to 34 s, but 2 of 6 runs still had [one failover or evacuation](bug-moves-after-a-common-overload.md).

At first, a shard that a closed connection had lost also waited those 15 s, and `ConnectionLossTest` missed its 5 s in one of five runs. An entry is now retransmitted if a member has
connected since it was sent. Retransmitting every entry that had waited 2 s without congestion was tried and dropped: no test showed a gain, and its one run had two such events.

A model review found the same wait for a shard that an overloaded journal had dropped. From feature level 3 on, the member answers `OVERLOADED`, and the writer retransmits with its usual backoff.

**Test.** `LogTest.repeatsAShardThatAnOverloadedJournalHasDroppedDuringCongestion`, `CongestionTest`, `CongestionDetectorTest`.
