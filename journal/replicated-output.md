# The cost of replicated output

Shuffling every event twice took three times the default job's CPU time; the aim was 1.3 times. In profiles taken side by side (1,462 against
482 ns an event), sockets and the journal added about 380 ns, and encoding, routing and decoding records about 310.

All runs below were exact: `bench --warmup 55 --duration 18` at the peak load, in turn on 8-core AMD EPYC virtual machines with JDK 17.
Equal runs differ by up to a third there. That warm-up is too short for the newer code, whose compiler still took 50 to 160 ns; in `1b45a35` it took 30 to 40.

## Each change

With `--no-fusion --stage-partitions join=6`, one run each. Every row includes those above it.

| Change | All, ns | Main loops | Checkpoint journals | Disk bytes | Decision |
|---|---|---|---|---|---|
| None | 1,668 | 444 | 203 | 305 | |
| Reno instead of the host's default, BBR, on loopback sockets | 1,504 | 335 | 183 | 303 | Kept. It gains nothing between machines |
| `O_DIRECT` for large batches in recycled files too | 1,434 | 326 | 144 | 294 | Kept. A restore now reads them from the disk |
| Up to 16 MiB of large checkpoints between snapshots, instead of 1 MiB | 1,306 | 295 | 123 | 274 | Kept. A restore reads that much more |
| Entries above 128 KiB go only to a write quorum, unless it takes 150 ms | 1,355 | 257 | 106 | 184 | Rejected: 55 ns in those threads do not justify losing the spare copy |

The effect of the two restore costs on a failover was not measured. Text records also skip one copy on their way to a channel or sink, which was not timed alone.

In a probe of one write and sync to an allocated file, 600 KiB took 694 µs of CPU time through the cache and 515 with `O_DIRECT`, and 2 MiB
took 900 and 617. For 16 KiB both took about 480, and `O_DSYNC` in place of `fdatasync` 381; that was not built.

## The result, and the limit

| ns per event, three alternating runs | `1b45a35` | Before | With the kept changes | Without logging any channel output |
|---|---|---|---|---|
| Shuffled twice | 1,376, 1,088, 1,350 | 1,405, 1,560, 1,498 | 1,294, 1,426, 1,362 | 1,123, 1,196, 1,225 |
| `--archive`, on a faster machine | 540, 571, 773 | | 604, 685, 734 | |
| Default job, on a third machine | 475, 559, 543 | 801, 673, 795 | 770, 747, 657 | |

The changes save 8 to 9% of a shuffled job, and nothing measurable in the default job.

The last column is an experiment that omitted channel output from checkpoints, and would lose records in a failure. It bounds every design that
logs records fewer times or recomputes them: they could save 10 to 16% more. **Wrong guess:** that the three logged copies were most of a shuffle's cost.
The tasks alone still take about 740 ns, for two encodings, two decodings and two key lookups. The aim needs those removed.

An archive with two copies took 742 ns, within the range of three copies. Its main loops and output journals took 200 ns instead of 210 to 236.

Running two clusters at once on 8 cores, to cancel the noise, overloaded the machines in most pairs. Those runs were discarded.

## TLS

In one profile BoringSSL's read took 27 ns an event, of which at least 7 were its copies. That alone is 5.6% of the default job's 482 ns.
The frame checksum, which TLS makes redundant, took 3. No change was built.
