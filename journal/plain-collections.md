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
That is five times the CPU time of one task's fill. The cause is not known. The overloaded fill probably caused splits, whose tasks copy their runs and flush small ones: twelve fixed tasks on one local node evicted heads during the fill, and took
at least three times as long for each event, although with uncompiled code.

## What remains, in order

1. Repeat that run with `--partitions 3`, and profile many tasks on one node.
2. Maps with random keys still insert into sorted pages.
3. Store a list's elements in blocks, which merges would copy whole.
