# Two million keys

## Problem

`gtflow bench --trucks 2000000 --window-ms 333000` had a `billing` p99 of 37 s. Figures are single runs on 6 cores shared by
three nodes and the load.

## The latency was the benchmark's

The run fell 15 s behind at its start, and then barely kept pace, although the nodes used 1.3 cores. The generator and
the reference model used 3.4 cores on four threads, at 2.1 microseconds for each event, with a 2 GB heap. With huge pages they reach
2 million events/s, the backlog is gone after 45 to 75 s, and the longest latency is then about 420 ms. The report now warns when the
generator was behind.

**Wrong guesses:** index growth, checkpoint size and the rolling snapshot. None shows in the steady state, where young
collections take 4 to 25 ms.

## The start

1.9 million plans arrive at once in cold JVMs. In the first 20 s the tasks used 14 CPU-seconds, the compilers 17 and the collector 8.
Young collections took up to 780 ms, but at most 130 ms of that was user time; much of the rest was the kernel supplying new
pages, which is slow on this virtual machine. A map with one entry now takes two objects instead of eleven. The backlog's peak
fell from 16 s to between 10 and 15 s, and resident memory from 3.3 to 2.8 GiB.

## Failover

| Change | Restore of 667,000 keys |
|---|---|
| None | 3.5 s; 8.3 s in a new JVM |
| Row deltas by slot, decoded in batches so that cache misses overlap | 1.3, 2.9 and 4.2 s (the last under a profiler), depending on the time since the last snapshot |
| Above 64 MiB of deltas, a snapshot after half a pass's cost instead of twice; the table is sized in one step | 1.3, 1.3 and 2.3 s |

Deltas were 70% of the replay's profile, because with so many keys nearly every event writes one. The last two changes were not
measured apart. The extra snapshots were calculated to cost up to a quarter more writes; runs without faults wrote 45 bytes for each
event before, while catching up, and 54 to 59 after.

A planned move no longer waits for the restore ([takeover time](takeover-time.md)), but still stalls for 1.1 to 2.2 s in a new JVM.
The likely causes are uncompiled code, and that each key's first change in an epoch logs its whole row.

## Hot standbys

A restore of 667,000 keys still takes 1.2 to 2.4 s, two thirds of it in row deltas, so no failover that reads the log meets 1 s. Since
`34ed089`, `hot.standbys=true` keeps a planned move's copy running permanently. Its node follows from the metadata by rendezvous
hashing, so the choice needs no message and survives an election. `HotStandbyTest` checks that an idle task's failover reads no entry from the log.

In five kills each, it cut the median stall from 2.6 to 1.2 s; [Failover times](../docs/failover.md#large-state) has both series.
It stays off by default, because it loses elsewhere:

- Without faults, the cluster needs 70% more memory and about 40% more CPU. The host was busier during that run, which adds to the latter.
- A failover starts new copies at once, which compete with the replay for cores. Other keys stall longer.
- A restarted node copies its standbys before it receives tasks, and moves relocate standbys. The heap then grows into new pages, and young
  collections pause for up to 750 ms, nearly all of it system time. Returns stall for 2.1 s instead of 1.2 s.
- In two of five restarts, the copying node was declared down during such a collection. It had no tasks yet, but had to start its
  copies again. The cores were saturated. Collections cover only 0.7 and 1.4 s of the 2 s of silence, and the rest was not traced.

Not tried: limiting the rate of a hot standby's first copy.
