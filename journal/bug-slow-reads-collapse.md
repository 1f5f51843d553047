# Reads from a slow disk stopped all commits for good

**Found by** the cluster simulation, in 3 of its first 120 seeds with a disk read latency (up to 2 ms) and generated jobs.

**Symptom.** After a repartitioning or a failover, tasks stayed in `RESTORING` with "too few readable shards", although every server was up. `status` reported journal writes of 6 s.

**Cause.** A request for shards was limited in bytes only. A log of small checkpoints has thousands of shards in that limit, each a read of its own between other logs' shards, and the journal's
loop served them before any later commit. Readers repeated their requests after 0.4 s and gave up after 5 s, while the disk still served the abandoned ones. The queue only grew.

**Fix.** A request gets the shards that the disk delivers in 10 ms, and at least one.

| `SlowReadTest`: 24 logs of 600 entries, 3 servers, up to 4 ms a read | Reading | An append meanwhile |
|---|---|---|
| Before | Does not end | Not durable after 10 minutes |
| After | 9.7 s; the disks need 9.6 s | Under 1 s |

A limit of 64 shards was rejected without a measurement: it costs a fast disk a round trip for every 64 entries, and still allows 0.5 s on one that seeks. Sharing one disk read among identical requests
would save the repeats, but a read that began before a write could then answer a request that follows it.

**A wrong model.** The simulated disk first charged every read, also the next 512 bytes of a file, which made a restore of tiny entries slower than any real one. It now keeps 16 KiB of read-ahead for each file.
The collapse does not depend on that: the test's entries are further apart.

**What remains.** Several hundred logs that are read from one such disk at once can still outlast the 5 s. Recovery's read of a tail, compaction and the scrub are still limited in bytes only.
