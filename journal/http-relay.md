# A relay that logs no bodies

**Problem.** The relay checkpointed every HTTP body before forwarding it. On three servers an event cost about 2.7 µs and 400 disk bytes.
The target was 450 ns. The log was needed because a relay can fail after some partitions have stored their part of a request.

| Option | Verdict |
|---|---|
| A stream for each HTTP producer and partition, as Java producers have | Not built. A relay's successor would claim every partition for each of thousands of producers |
| Log only bodies that stay unacknowledged for a second | Not built. Younger ones can still be lost, so it needs all of the next option as well |
| Log each record's partition, and take unstored records from the client's repeat | Chosen. It costs a byte a record, beside the four of its checksum |

A successor claims each partition, which fences its predecessor and gives a final position. Records beyond it are missing. That is
checkpointed before other records take their positions. Repeats are verified by the same checksums as before.

There are two costs. A 200 waits for all of the producer's earlier records, because a client may discard everything below `nextSequence`.
And a client that loses an unanswered body while its relay fails needs a new id, as a Java producer does.

Since format level 4, the relay logs only each request's hash ranges; see [producer-sequences.md](producer-sequences.md#the-http-relay).

## Measurements

Single runs with exact output: three servers on three cores of an 8-core AMD EPYC virtual machine, 100 gateways, 1.5 million events/s, no TLS.

| Nanoseconds per event | Total | Tasks | Main loops | HTTP | Journal | Collector | C2 | Disk bytes | `billing` p99 |
|---|---|---|---|---|---|---|---|---|---|
| HTTP, after 50 s | 1,330 | 466 | 312 | 143 | 77 | 57 | 247 | 49 | 485 ms |
| HTTP, after 135 s, on another machine | 861 | 381 | 237 | 120 | 47 | 46 | 17 | 49 | 423 ms |
| Java, on the first run's warm servers | 430 | 270 | 121 | 0 | 12 | 10 | 5 | 11 | 359 ms |

The Java path alone takes nearly the whole target. HTTP adds line splitting, partitioning and checksums, which Java clients do themselves, and
on average four thirds of a transfer between nodes. Sending only the checksums to the relay would halve those transfers; that was not tried.

10,000 HTTPS gateways that started at that rate fell up to 75 s behind and took 88 s for 70 s of input. Waiting requests grow into large bodies,
and the collector took 19% of a server's CPU.
