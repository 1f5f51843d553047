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
