# Saturation at 100 machines

[The first runs](thousand-machines.md) reached 21% of the rate per machine at 5, and the target is 70%. It is now
[54%](scale-0.1.0.md#saturation).

## Packet budget

Estimated TCP segments a second at one of 100 saturated machines, in both directions and with TCP's acknowledgments.

| Cause | Before | Change (89634cb) |
|---|---|---|
| Ledger checkpoints, every 692 ms on 64 members | 560 | They use the sources' interval |
| Source checkpoints, every 1.4 or 2.8 s | 140-280 | |
| Shuffle frames and their acknowledgments | 290-580 | An acknowledgment covers two checkpoints |
| Plans: 90 slow producers that probed a silent task after 1 s | 300 | Statuses carry the extended interval, and probes wait for two |

Between servers, 755 segments a second remain. A machine now handles 3,300 packets for 52 MB/s, against 3,400 for 32 MB/s.

## Runs

Million events/s from the bytes that the servers received, at 85 bytes an event. These runs were ended before their final check, and are no
results. Rows with the same letter used the same machines.

| Machines | Code | Partitions | Measured after | Million events/s |
|---|---|---|---|---|
| A | Fewer packets | 100 + 100 | 110 s | 57 (49 acknowledged, in a window 11 s earlier) |
| A | With the load balancer | 100 + 100 | 180 s | 58 |
| B | Fewer packets | 100 + 100 | 176 s | 63 |
| B | With the load balancer | 300 + 33 | 176 s | 65 |

The gain over 20.7 was **not isolated**. That run had other machines, an older parser and more probes, and was measured earlier.

## The load balancer

Commit b92ebd4 moved the busiest task of a machine that was saturated for 12 s to the one with the lowest predicted load. Commit a4328ef removed it.

- With one partition for each machine it found the right ones: four of the first ten that it relieved were among the seven slowest in a
  test without gtflow. But almost no machine can run two partitions at the rate at which the others run one. The targets saturated
  in turn, and it made 26 moves without settling.
- With three partitions it made 80 moves and gained 3%, in a run that also had a third of the ledger tasks.
- Its ceiling is the idle time, a fifth of the median machine: 67% if all of it could be used.

## The machines without gtflow

On machines A, a script received TCP streams from all 18 load machines and hashed them, each machine at its own rate, for 8 s.

| Receivers | Slowest, MB/s | Tenth percentile | Median | Fastest |
|---|---|---|---|---|
| 5, from 2 load machines | 117 | | 120 | 166 |
| 100 | 12, 30, 44 and 45 | 98 | 117 | 163 |

The median machine loses nothing at 100, but the slowest of 100 is far slower than the slowest of 5. Of the seven slowest here, six were among
the ten saturated machines in the fleet job.

## Wrong guesses

- **Producers times partitions.** Five servers with 90 separately connected producers held 5 million events/s, at 3,800 packets a second each.
  The earlier estimate of 107 µs a packet is too high for these packets. No aggregation of producers was built.
- **110 s was still warm-up.** A saturated machine gives its compiler a tenth of the core, so the slowest machines finish last: they still spent
  5 to 11% on it after 110 s, and 1 to 4% after 176 s. The rate rises from about 37 million events/s until then.
- **More partitions are not free.** With 300, each producer could send 2 MiB to each before its first status, which is 540 MiB for one cold machine.
  Eleven nodes were declared down in the first 20 s of the load. The initial windows of a producer now add up to 32 MiB. That layout was not run again.

## Three servers through a failure

Two survivors fell about 10% short of the peak load, twice, although the busier one was 11 and 19% idle and five servers reach 1.2 million
events/s each. Both runs had a single load machine, and so one tunnel of 60 to 80 MB/s to each server. With two load machines, two other sets
of three held the load and were 35 to 49% idle. Those servers also lost only 3% of their time to the hypervisor instead of 10 to 14%, so the two
causes were not separated.
