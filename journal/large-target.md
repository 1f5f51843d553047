# Toward the large target

The target: three servers of 1 GiB remember 300 million events on one machine (*routine*), and 1 billion on three, at 1.5 million events/s, 2 µs of CPU an event and a p99 of 1 s. A lost server may stall its keys for 5 s.
[The workload](large-workload.md) and [the store](state-cache.md) have their own entries, and [Performance](../docs/performance.md#large-state) the present figures. Most runs preceded the rebase of their commit.

## Where the time goes

*Before* is `27ac6747` with a third of the routine case's trucks and rate, on four shared cores of an Intel Xeon virtual machine: one run, divided by a profile. *After* is `9475e703` with the whole routine case, on an idle AMD EPYC
virtual machine: three runs, by `bench/thread-cpu` over 20 s. The hardware differs, so the columns give **no ratio**.

| ns for each event | Before | After | Limit |
|---|---|---|---|
| Tasks, and their page reads | 1,950 | About 1,070, the remainder | 400 for the job, 30 to append, and 35 to 230 for reads of 30 µs |
| Main loops | 490 | 260 to 300 | |
| Collector | 300 | 135 to 145 | |
| Journals and extents | 350 | 165 to 190 | 75 to write 50 bytes three times, as `dd` does |
| Merges | 190 | 45 to 55 | 20 |
| JIT compilers | Excluded | 75 to 95 | |
| All | 3,320 | About 1,800 | About 700 |

The servers use under a quarter of their cores, and the three tasks are equally loaded, so none is last. **What limits a task is waiting for the disk.** 0.75% of the events look up an old entry inside job code, and such reads overlap with
nothing. A warm routine task finds 85% of them in memory. A task that has just moved, or has a third of a billion events, finds almost none: 3,750 reads a second, of 0.1 ms on an idle disk and 0.2 to 1 ms on the disks that we had.

| Local run with a kill, at 133,000 events/s for each task | Waits for each event | Time in reads |
|---|---|---|
| Tasks that stayed | 0.11% | 27% |
| The task that moved, for 20 s | 0.5 to 0.9% | 55 to 70% |

## What each change gained

All are single runs on the shared cores, so counts are exact, and times are good to about 30%.

| Change | Before | After |
|---|---|---|
| Ascending entries go to prefix-compressed blocks, which a checkpoint copies; expiry moves a bound. Integer ids take 8 bytes instead of a varint | Adding, expiring, prefetching and logging entries: 26% of all CPU time | 10%, with ten times the keys in a task |
| A step grows from 64 to 512 records while keys are missing, and appended entries leave the head after one block (made together) | A task with 333,000 trucks filled at 300,000 events/s, with 1.1 misses for each wait | 900,000 events/s; 4 misses for each wait |
| Heads stay while a flush of entries is pending, and the clock's hand jumps (together) | 530,000 misses in 60 million events; 700,000 events/s on three tasks | None; 1.5 million |
| Filters of maps' subkeys, and removals without a read | A page of every run for each `get` and `remove` | Under 1.7 pages for a `get` among five runs, indexes included; none for a `remove` |
| Copies that no task reads bypass the page cache | Allocating cache pages took 4 to 18% of the CPU time with values of 1,000 bytes; 94 µs a record | 77 µs, together with other changes |
| Merges read without the page cache, whose read-ahead was 8 MiB | 176 bytes read from the device for each event | 117. That run had no backlog, and a kill stalled it for 1.4 s |
| A child sweeps its parent's base in the order of the log | A simulated split of 30 MB needed 28 MB more disk | 25 MB |
| The task reads a local page itself | Three wake-ups for each page | None. Not timed by itself |
| Ten runs in a merge instead of six; sweeps from 40% instead of 30%; a longer tail | 53 bytes of runs for each event of a whole run | Not measured by itself |

**A direct read cannot be hedged.** A disk that hangs therefore holds a task for 3 s, until it is moved, where it used to cost 150 ms. Slow disks still get hedged reads.

## Three machines

The question: does one task hold 500,000 events/s when no entry is cached, on real disks and sockets? Servers had four virtual cores, TLS, a heap of 614 MiB, and ballast that left 1.1 to 1.4 GiB to the server and its page cache.

| `37e25c2e`, three partitions, one run | Result |
|---|---|
| Rate at 1 billion events | **About 800,000 events/s**, at 4.7 µs each. A task computed for 60% of the time and read for 35%, so its one thread was the limit. The run ended 12 minutes behind, and was not checked to its end |
| Disk of a server | At most 18 GB |
| A new server had all shards | Within 40 s |
| One server's host withheld up to a whole core | Each of its reads then took 5 ms, and the task that moved to it slowed the whole job to 30,000 events/s. The controller did not move it away |

A second run, at `9475e703`, had nine partitions and a tighter ballast: a server's sampled memory stayed under 940 MiB, and its disk under 18 GB. It **missed** the rate too, and ended 9 minutes behind, unchecked. The hosts withheld
0.25 to 0.7 cores of each server, and a wait for pages took 2 to 10 ms. The devices also read far more than merges and lookups needed, which led to the uncached reads above. Those have not run on three machines. Neither run gives a stall.

## Three partitions or nine

The routine case on the idle machine, with a kill; three runs each. The second column also has the uncached reads of merges and the rule for slow reads, so the partitions' own share is unknown.

| | Three, `9475e703` | Nine, `bd13648b` |
|---|---|---|
| Cores before the kill | About 2.7 | About 3.3 |
| p99 of `billing` in 5 s, without a backlog | 0.4 to 1.6 s | 0.4 to 0.7 s |
| Longest latency after the kill: its keys; others | Over 10.7 s, and growing; 1.7 to 2.3 s | 3.0 to 4.3 s; 0.9 to 1.4 s |

Every run slows down for 5 to 10 s when the fill ends, and the first lookups and expiries meet cold caches and uncompiled code. One with nine partitions then acknowledged nothing for over 10 s, on seven busy cores. Its cause is not known.

## Against Flink with RocksDB

One partition and 256 MiB: our heap, or Flink 2.2.1's heap and managed memory, in halves. Flink took checkpoints every 10 s, wrote one unsynced copy and generated its load in the job; we sync three copies, and receive the load over
sockets. All files were in the page cache or could enter it. Single runs at `9475e703`, on four cores of a machine with a load of 30 to 140.

| Workload, uniform keys | State for each byte of memory | µs a record: ours; Flink | Stall after a kill: ours; Flink | Our disk for each live byte |
|---|---|---|---|---|
| Values of 1,000 bytes | 10 | 77; 106 | 1.8; 7.7 s | 4.8 |
| | 1 | 68 | 1.2 s | 7.3 |
| Values of 200 bytes | 4 | 31; 35 | 1.6; 3.3 s | 5.5 |
| Map entries of 1,000 bytes | 4 | 108; 98 | 5.2; 3.8 s | 5.4 |
| New ids with an idle timer | 3 | 14; Flink stored 3.5 of 20 million in 300 s | 1.2 s | 7.9 |

The target of a third of Flink's CPU time is **missed**. Of ours with large values, a fifth each went to the collector, to sockets and to extents: every byte is written 16 times. An id is stored twice, once in its timer's index.

With `plainState=true`, 50 million events took **13 µs each** on the shared cores, and reached 200,000 events/s. A third of that is searches and insertions in the sorted pages of the map and the list, and a tenth is page reads. [It has since changed](plain-collections.md).

## Wrong guesses and rejected designs

- The first full run's slow fill was blamed on the host. It was the store: each burst of 64 events was one step, and read one head.
- A read of over 150 ms marked the disk as slow, so each full collection sent 5 s of reads through other threads. Now two such reads in a row do.
- Attaching a profiler to a running node recompiled its code, and added 30% to the profile. Start it with the JVM.
- Loading a truck's whole window at its first lookup, on paper: after a failover two routine tasks would need 300 MB, of 215. Both would still wait for most of the time.
- A flush on another thread: it takes 3 to 6% of the CPU time, and needs a copy of the heads. Copying similar entries without comparing them was cheaper.
- Filters in the base: 62 MB for a routine server's plain maps, above the whole index cache.

## With overlapped reads

[Reads now overlap](overlapped-reads.md), and automatic partitions are the default. The sections above describe the state before; the following causes then showed in turn. All are single runs.

| Cause, and how it showed | Change | Before | After |
|---|---|---|---|
| Two tasks in one heap, as after a failover, had full collections every 3 s, and young ones that mostly scanned cards | The parallel collector, for heaps of 512 to 1,280 MiB on three or more cores | Pauses 25% of the time; 800,000 events/s | 9%; the offered 1 million. That run also had the next row |
| The leak detector's bit sets; a varint for each hash | A small first measurement; no varint | 12% of all allocation | Not timed by itself |
| A split cuts at a sampled key, which is then on its child's first hash. **The next split copied all state** | Only that hash's keys are copied, also by migrations | A pause of 10.6 s at 330 MB; 40 s without acknowledgments in the routine case | 0.2 to 0.4 s |
| Recompilation or a failover makes tasks busy. Their children start cold, and were split again | A split waits a second for each 12 MiB, and needs spare cores | 13 to over 30 ranges; 300,000 events/s at worst | 4 to 10 ranges |
| A split of 4 GB under a backlog filled the disk to 22.7 GB with its copy, and the rate fell to a third | State gets two ranges for each server from 512 MiB on | A kill stalled the routine case for 11 s, and growing, with three ranges and the serial collector | 1.9 s, with all rows |
| Late commits emptied a server with large state | They must last up to 15 s longer | | Not measured |

**The slowdown at the end of the fill** is recompilation. The first duplicates and expiries take branches that the compiled code lacks, and the optimizing compiler's share of a core rises from 3% to 54% for 30 s while tasks run slower code.
It lasts under 10 s on an idle machine, and a minute or more on slow cores at a billion events. The one run with nine partitions that acknowledged nothing did not recur with fixed partitions, so its cause remains unknown.

| % of the CPU time, without the compilers | Routine, a server of three machines, with TLS | Two tasks in one heap, no replication | 500 million events in one heap, behind |
|---|---|---|---|
| Tasks: the job, with its cache misses | 38 | 49 | 38 |
| Tasks: checkpoints and flushes | 9 | 13 | 14 |
| Main and I/O loops | 26 | 6 | 5 |
| Page reads | 3 | 11 | 14 |
| Collector | 7 | 13 | 19 |
| Merges, journals and extents | 8 | 6 | 8 |

A task keeps up when it computes for 40 to 80% of the time, so what limits a recovery is CPU time, and no longer the disk's latency. Only 3 to 7% of the reads at 500 million events were of indexes.

### Three machines again

The question: do the routine and the billion case hold on real disks and sockets, within 1 GiB? Ballast kept each server's resident size and page cache at 1,034 MiB or less. [Performance](../docs/performance.md#large-state) has the results.

- The hosts withheld up to 2.6 of a server's four cores for tens of seconds. That coincides with several long stalls, but not with the 21 s after a server was added, nor with the restart's 42 s, which were not profiled.
- With BBR, the network lost 4% of the load's packets. One of 20 clients that was silent for 4 s then emptied a healthy server, in three runs and up to three times in one. With CUBIC the runs were far steadier, but they also had the early splits.
- At a billion events, the servers used 5.9 cores and read 110 to 140 MB/s each. Two servers cannot hold that rate: they reached 500,000 to 900,000 events/s, and less once the third was being rebuilt.
- Limiting each task's queued input to 3 MB lowered the collector's pauses after a loss from 12 to 8%, and did not shorten the stall. It was not kept.
- Six servers with two load processes rehearsed the `cluster` preset at 150 million events and 280,000 events/s: exact, with a p99 of 0.46 s, and at most 1 s across a lost and an added server.
- Ballast that only grows once left a machine without memory for its programs' pages. Let it shrink.

## Why three machines stall

Two further runs at `7718f49b` had a profiler in the servers. Both fell behind and were ended unchecked, so they give causes and no figures.

| % of the servers' CPU time, over 30 s | Routine | Two servers left | The added server | After a restart of all | Billion, one server |
|---|---|---|---|---|---|
| Cores of a server, of which the network's tunnels take up to one more | 1.3 | 2.0 | 2.0 | 2.4 | 1.8 |
| JIT compilers | 8 | 8 | **58** | **45** | Under 1 |
| Tasks | 50 | 48 | 11 | 25 | 51 |
| Main and I/O loops | 19 | 13 | 12 | 11 | 15 |
| Collector | 8 | **17** | 4 | 5 | 13 |
| Page reads | 5 | 7 | 3 | 7 | 12 |
| Extents and merges | 7 | 6 | 4 | 3 | 6 |

- **A new JVM compiles for its first 30 s**, on cores that the backlog needs. That explains the stalls after a server is added and after a restart. The restores themselves took 1 to 4 s.
- **Two servers collect fully every 1.5 s**, and pause for 22% of the time, since queued input is promoted. One of them was saturated, and they held 1.3 of the 1.5 million events/s.
- **The balancer caused most of the billion case's backlog.** One host withheld one or two cores, so a task left it. A cold task's waits for state count as load, so its new node seemed overloaded in turn: 25 moves in 8 minutes (the fix's commit message miscounts them), and after most of those to the slow host the job ran
  at a fifth of its rate for 30 to 60 s. A move for load now waits a second for each 12 MiB of the task's state, as a split does, unless its target is unused.

## 64 servers

The question: does one job with 20 billion remembered events hold 3 million events/s on 64 servers of two cores and 1 GiB, with relayed traffic and coded stripes, and how long does a lost server stall it? One machine cannot hold 64 such heaps and their disks.

The stripes have 63 members, of which 29 hold data, so almost every page read is remote. Servers had TLS, heaps of 614 MiB and ballast, and eight machines of eight cores sent the load. It took six attempts within an hour; **only the last, with 12 billion events, ran to its end.**

| Attempt | What showed | Cause | Change |
|---|---|---|---|
| 1, 2 | About 5 million events/s. Only 43 and 32 servers had tasks, and most of those two heavy ones | Tasks without a measured load counted as light, and light tasks avoid relays and hosts that withhold CPU time. The first guess, a deployment before all servers had joined, was wrong | A new stage with a task for each server uses all of them |
| | A server without a task used up to 1.4 of its two cores | The tunnels took 0.3 to 0.6 cores, and the hosts withheld up to 0.7 | Machines of three cores, with `-XX:ActiveProcessorCount=2` |
| 3 | 11 million events/s for 90 s, and then **a collapse** to 0.4 million. Four servers ran out of heap | Full collections of 250 ms exceeded the hedge delay. Each hedge reads 29 shards, 2 MB for a merge's read-ahead, which caused more collections. A server served 3,600 reads a second | Hedges have a budget equal to the direct reads, and read-ahead waits 1 s. Made together with the parallel collector: 125 reads a second, and no collapse. Rebuilds in flight were bounded afterwards |
| 4 | 11 million events/s until tasks of 512 MiB were split, and then 2 to 3 million | Three cores allow 96 ranges. A cold child loaded 600 keys a second, and the fill touches all its 156,000 keys in turn | `--partitions 64`, which is what two cores give |
| 5 | 12.5 million events/s for two minutes. Then five tasks fell up to 110 s behind, at 5 billion events | **312,000 keys barely fit in the cache of 209 MiB.** Those five evicted keys, and never got them back: each loaded about 1,100 a second. Why their keys did not return is not known | 12 million trucks, and [smaller batches of reads](overlapped-reads.md#a-tail-of-slow-reads) |

The sixth ran `3d4f37a9` with those batches, and with the longer slices and deferrals that were then dropped. It used `-XX:+UseParallelGC -XX:ParallelGCThreads=3`, and each of eight load processes ran:

    gtflow bench --config client.properties --preset cluster --trucks 12000000 --customers 120000 --partitions 64 --fill-rate 11000000 --retention 300 --retire-ms 10000 --warmup 30 --duration 340 --processes 8 --process-index INDEX --start-time TIME

All 13.1 billion events were exact. The fill held its rate for 18 minutes, and its end delayed output by up to 13 s. `gtflow bench time-table` gave this for 110 s at 3 million events/s:

| % of a core | Mean server | 90% | Highest |
|---|---|---|---|
| Main loop | 32 | 40 | 42 |
| Tasks | 16 | 19 | 24 |
| Page reads and merges' reads | 10 | 21 | 26 |
| Journals and extents | 13 | 16 | 17 |
| Collector; compilers; merges | 4; 3; 3 | 6; 5; 4 | 7; 6; 6 |
| The process | 81 | 106 | 117 |
| Withheld by the host | 10 | 18 | 173 |

That is 17 µs an event, against a limit of 0.7: a server has only 47,000 events/s, but handles 1,000 shards and 850 reads of others a second, in 4,300 socket calls and 230 syncs. A commit took 133 ms, and one in a hundred over 256 ms.
**The tasks mostly waited:** for remote pages 69% of the time, since each time slice ends with its slowest read. The p99 of `billing` in intervals of 5 s was 1.1 to 2.8 s, with a median of 1.7 s.
The last servers were those that hold data shards, which serve three times the median's reads, and one whose host withheld 1.7 cores.

| Event | Result |
|---|---|
| A server and its disk are lost | **40 s.** The successor shared a heap with another task, waited for pages 80% of the time, and loaded 600 keys a second. It fell behind for 55 s, until the returning server took the other task |
| That server returns empty | The task that moved to it was up to 11 s behind. All output was current 95 s later. The repair had not ended after 5 minutes, when the run did |
| All 12 million trucks retire | Over 2 minutes, since a timer's keys are read 64 at a time |
| All restart | Not run, so that the check could end in time |

## The last measurements

**Routine**, at `ef936871` on the idle machine: one exact run of ten minutes, with 482,000 events per CPU-second. `bench/thread-cpu` gave this for one minute of it.

| ns for each event | Measured | Limit |
|---|---|---|
| Tasks | 1,020 | 430 |
| Main loops | 315 | |
| Page reads and merges' reads | 240 | 35 to 230 |
| Collector | 195 | |
| Journals and extents | 190 | 75 |
| Merges | 50 | 20 |
| JIT compilers | 10 | |
| All | 2,030 | About 700 |

The servers used a quarter of their cores, and the p99 of `billing` lay between 0.36 and 0.50 s in every interval of 5 s, so there is no tail. An event allocates 650 bytes, of which the job's records take about 300.

**A billion events on three machines**, at `8d2e6e96`: one run, exact through an upgrade, a restart of all, and a lost and an added server. The balancer moved no large task between the first splits and the added server, but the light ledger tasks about 20 times.
The servers held the fill's 1.7 million events/s, apart from the splits and its last minute, and then only **1.28 million**. They used 5.9 cores, or 4.6 µs an event. Tunnels and kernel took another 2.5, and the hosts withheld 0.6, so two of the machines had under one idle core, which the collector's pauses leave unused.
The output was therefore 80 s behind before the first fault, and the run gives no stalls. The restart added 70 s to that, and the lost and added server 45 s. Full tolerance returned after 170 s.

**Reconnected gateways.** A producer counted as a backlog from 256 KiB of demand on, which a current gateway of 7 MB/s exceeds at each tick. So it took turns with those that were minutes behind. A backlog now also needs a quarter of the largest recent demand.
Its own gain is **not shown**: with one server and an outage of 40 s, the others' p99 was 0.81 and 0.47 s without the change, and 0.49 s twice with it. In the routine case on the idle machine, the others' p99 was 3.2 s with it.
That miss was not profiled, and the earlier 14.5 s was measured on three machines, so the two give no ratio.

**Faults in the routine case**, at `83dd072c` with `--warmup 40 --duration 255 --fault disk_loss,cold_restart,upgrade,double --fault-target window --fault-interval 70 --fault-duration 30`, are on the performance page. The host delayed that machine by 0.8 cores on average.

Not repeated since about `fb4df7f6`: with a tenth of the state, the stall, the p99 and the CPU time were lower by factors of 1.1, 1.2 and **1.8** (target 1.5). Three machines recovered from a power loss at 250 million events in 25 s.
In the routine case they had 400,000 events per CPU-second, a p99 of 5 s, and stalls of 3 s for a lost server, 21 s for an added one and 42 s for a restart of all.

## What remains, in order

1. Cold tasks on many servers load 600 to 1,150 keys a second. Measure where a remote page read spends its time: it shares its connection with shards and read-ahead, a rebuild passes the relays, and the first 29 members of a group serve all reads.
   Then let a successor load the busy keys before it takes over, and run 20 billion events.
2. CPU time for each event: 2.1 µs on one machine, and 4.6 µs at a billion events on three. A key's entries are three objects and a block, whose cache misses take 10% and whose cards most of the collector's time. One buffer for each column would avoid both, and fit more keys.
3. A task whose keys barely fit may evict them once, and then keep missing them. Reproduce that with slow flushes.
4. The JIT compilers take half of a new server's CPU time for 30 s.
5. Deferral in jobs with event time, in callbacks, and for later fused stages. A mass of due timers loads 64 keys at a time, also those that a shrinking table has just evicted.
6. A node queues up to 16 MiB for each peer, which no budget bounds in sum.
