# The fleet job on a plain map and list

## Problem and limit

With `plainState=true`, each event puts and removes a map entry, and adds and removes a list element. It took 13 µs. The target is 750,000 events/s at 2 µs, with 150 million remembered events.

The job writes an entry, a tombstone and an element where the ordered map writes one entry: 40 bytes instead of 12. It also reads each element back. The ordered map takes 1.8 µs,
about 0.3 of it for flushes, merges and their writes. **The limit of this design is therefore an estimated 2.7 µs**, above the target.

## Changes

Unsorted change buffers were the plan. But the keys *are* ordered: only their varints, which start with the lowest bits, scattered them. So a key that starts with a `long` or a time now has that as its position.

| Change | Share of all CPU time before | After |
|---|---|---|
| Ascending puts are appended, and ascending removals go to a second such buffer. Maps with such keys need no filters, since an index's bounds skip leading deletions | Map changes: 16% in the fill, which has no removals | 9% with removals |
| A list's front is one lookup in one page, into a packed buffer, instead of a cursor in every run | 12% | 6% |
| Merges copy spans of tombstones, and of values of different lengths | Merges: 14% | 8% |
| Appended entries remember the last one found | 13%, once the first change was in | 2% |

These are profiles of one task with 50,000 trucks, on three cores of a machine with a load of 20 to 40. The first profile's run never got far beyond its fill, so the table understates the gains. Its fill took 400,000 events/s, and now 550,000 to 750,000.
With full windows the task holds **250,000 events/s at 5.7 µs**, exactly, with one copy; parsing, at 2.4% of that, took about twice its time on an idle machine. No method has over 5% any more. The collector takes 12%, and the JIT compiler 9%.

## The target is missed

    gtflow bench --preset routine --param plainState=true --trucks 150000 --customers 1500 --rate 750000 --fill-rate 2000000 --retire-ms 15000 \
        --warmup 45 --duration 35 --set jvm.options=-XX:ActiveProcessorCount=4

One run on an idle AMD EPYC with 32 cores, with automatic partitions, took 1.3 to 1.8 million events/s for 20 s, and then **about 650,000 on 7 to 8 cores**. It was over 80 s behind, with 22 GB on the three disks, when it was stopped unchecked.
That is five times the CPU time of one task's fill. The next section has one cause. The overloaded fill probably caused splits, whose tasks copy their runs and flush small ones: twelve fixed tasks on one local node evicted heads during the fill, and took
at least three times as long for each event, although with uncompiled code.

## The read-ahead was evicted

A profile of four tasks on one node of 1 GiB showed page reads during the *fill*, in which nothing expires: the readers' threads took 13% of the CPU time, and deferred records 20%. Each event peeks at its list's first element.
A list read 256 bytes ahead, and then 4 KiB whatever the memory, which is 200 MB for 50,000 trucks. Each eviction dropped all of it, mostly unused.

Under memory pressure, a column's lists now read a quarter of their store's size ahead, and evictions spare that.

    gtflow bench --preset routine --nodes 1 --partitions 4 --param plainState=true --trucks 50000 --customers 500 --gateways 1 \
        --rate 150000 --fill-rate 600000 --retire-ms 15000 --warmup 20 --duration 30

| One exact run each, with the load on two cores of a busy machine, partly under a profiler | Before | After |
|---|---|---|
| Fill from 40 to 90 s, events/s, on 1.4 cores | 387,000 to 506,000; mean 449,000 | 516,000 to 653,000; mean 605,000 |
| The readers' threads in that time | 13% | 6% |
| Lookups of 500 queues in `StoreBoundsTest`, without those of heads | 27,200 | 7,500 |

The target is 250,000 events/s for each of three nodes, with three copies. It was **not measured again**. With full windows both runs took 160,000 to 440,000 events/s while they caught up, with a quarter of the time in the JIT compiler before the change,
so they do not show whether that phase gained. After it, the fill's largest shares are that compiler (19%) and the collector (14%).

## What remains, in order

1. Repeat the run of three nodes on an idle machine.
2. Maps with random keys still insert into sorted pages.
3. Store a list's elements in blocks, which merges would copy whole.
