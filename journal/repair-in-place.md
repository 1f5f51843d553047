# Repair in place

## Problem

Repair had one tool: encode a whole segment again under a new identifier. On three servers of release 0.1.0:

| Trigger | Result |
|---|---|
| A reboot of 20 s | 1,148 of 1,394 MB were copied onto the two servers that had them |
| One unreadable entry | The prefix before it was copied and abandoned again and again: 195 to 1,167 MB in 50 s |
| Two full disks | The third wrote 1.1 GB of unpublished segments in 10 s |

## Design

The audit that already asked members what they hold now also rebuilds what they lack, under the same segment identifier.

**Replacing a member.** Filling the new member first needs a lease that keeps it from deleting shards of a segment that does not name it,
and that survives its restart. Publishing first needs nothing: `w` means "every entry is on at least `w` members", so the publication lowers it by one, and the
next audit raises it. No stored format changed, and the tolerance in `status` stays true throughout. A member that may still have its data is replaced only while the
others give the full tolerance; otherwise the segment is copied.

**No copy for a server that is down,** unless the segment would be lost before the majority. With one stripe over all servers, it never is.

**Pacing.** The fixed 32 MiB/s would have taken nine hours for a terabyte. A delay-based window on repair's own round trips was rejected by
calculation: four steps with four syncs each on a hard disk exceed any useful target. Repair now backs off when live appends are slow.

## Results

Three processes on one busy 32-core virtual machine, sharing one disk; one run each:

| Case | Result |
|---|---|
| Reboot with 1 GB of history and 20 MB written meanwhile | 21 MB repaired |
| The same after an unthrottled load on six partitions | 156 MB, presumably shards that the load had made slow members skip |
| One flipped bit and a stopped server | 165 MB on each disk, unchanged for 90 s |
| Two full disks | The third grew by 207 MB, and then stayed level |
| Replaced disk, 1 and 6 partitions | 247 and 272 MB/s, where `dd` with a final sync wrote 317 and 258 MB/s |
| Replaced disk under the fleet job at 1.5 million events/s | 284 MB/s; no record took over 400 ms during the rebuild. `dd` afterwards wrote 1.0 GB/s |

So repair reached about 280 MB/s whatever the disk offered. A member writes and syncs each step of 2 MiB twice on one thread, which is the first suspect.

## Full disks

Trimming was documented as the remedy, but three things kept it from working. A stalled owner replaced its members, and an unpublished segment carries no trim.
A takeover had to rewrite its tail first. And compaction waited for half of the journal to be garbage.

**Wrong guess:** that letting the rewrite use the reserve of 32 MiB would do. The disk that fills last can hold 8 MiB of unconfirmed entries for every log. Entries on a
quorum are now not rewritten, and those that full members provably never stored are dropped. Elsewhere a readable entry is still kept, as a defence against an undetected loss of writes.

The first eager compaction used the whole reserve without finishing a file. It now takes only files that fit, and leaves an eighth of the reserve.

## A member that returns with another shard index

One of 20,400 simulation seeds left acknowledged entries unreadable. A server had left a segment and rejoined it with another shard index, and after a restart its old
journal shards hid the repaired ones in the extent. Garbage collection now deletes them. An eviction could likewise overwrite a repaired
shard, so it now skips entries that a repair has written or is writing.
