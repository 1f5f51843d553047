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

In five kills each, it cut the median stall from 2.6 to 1.2 s; [Failover times](failover-0.1.0.md) has both series.
It stays off by default, because it loses elsewhere:

- Without faults, the cluster needs 70% more memory and about 40% more CPU. The host was busier during that run, which adds to the latter.
- A failover starts new copies at once, which compete with the replay for cores. Other keys stall longer.
- A restarted node copies its standbys before it receives tasks, and moves relocate standbys. The heap then grows into new pages, and young
  collections pause for up to 750 ms, nearly all of it system time. Returns stall for 2.1 s instead of 1.2 s.
- In two of five restarts, the copying node was declared down during such a collection. It had no tasks yet, but had to start its
  copies again.

### Why nodes were declared down

A repeat of that series at `6600dfe`, with safepoint logs and on an overloaded host, again declared two nodes down. Both JVMs had been stopped
for most of the failure timeout, so failure detection is unchanged.

| Node | In the 2 s before the verdict |
|---|---|
| Restarted, copying five standbys | 1.8 s in five collections, at most 0.11 s apart |
| Running tasks, 100 s after its start | Over 1.9 s in two collections, 0.04 s apart |

**Wrong guess:** that most of the silence had another cause. No single collection was long enough, but a copy's data all survives, so
each young collection writes up to 150 MiB of new pages. That cost about 4 ms of system time for each MiB. A test program's page faults cost
0.1 ms for each MiB on the same virtual machine; probably its host must first provide memory that was not used recently.

With `--set jvm.options="-Xms3g -XX:+AlwaysPreTouch"`, no node was falsely declared down in ten restarts. A restarted JVM was then stopped for at most
0.36 s of any 2 s in its first 25 s, against 1.9 s. The following two runs of five kills used those options, at `bf5751d`, on a busy host that was
busier during the default's run. The figures are the median and the worst of the longest latency.

| | Default | `hot.standbys=true` |
|---|---|---|
| The node's keys | 3.03 s, 4.49 s | 1.24 s, 1.68 s |
| Other keys | 0.64 s, 1.64 s | 0.59 s, 0.71 s |
| When tasks return | 1.05 s, 1.63 s | 1.52 s, 1.80 s |

So the option still wins on failovers, and stays. Pre-touching the whole heap is no default, because the three nodes are then resident with 9,563 MiB.
Not tried: limiting the rate of a hot standby's first copy, which would not have helped the second node.
