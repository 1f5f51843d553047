# The striped log

## Problem

Progress is promised whenever a majority of machines is healthy. Three replicas cannot give that on
nine machines, and nine replicas store nine bytes per byte. A Reed-Solomon stripe over all machines
gives the same guarantee for 2.25 bytes per byte. `docs/internals/storage.md` has the resulting protocol; this
entry has the choices and the mistakes.

## The coder

It is plain Java. For each 2 KiB block of each input shard, it computes the multiples by a
coefficient's nibbles on demand and adds two of them into each parity block. Scaling the Cauchy matrix
so that its first row and column are ones makes `k = 1` plain replication with no copy, and data
shards are views of the entry. Input MB/s on one core (JDK 17, three runs on a busy machine):

| k, n | 512 KiB entries | 16 KiB entries |
|---|---|---|
| 2, 5 | 574-1,167 | 1,107-1,267 |
| 4, 9 | 1,162-1,625 | 754-875 |
| 12, 25 | 691-860 | 474-482 |
| 16, 64 | 289-312 | 189-214 |

The fleet job writes about 7 MB/s of entries at its peak load, so nothing faster was tried.

## Choices

- **One message seals, confirms ownership and trims.** A member keeps four numbers per log that only
  rise: epoch, durable index, trim index and delete index. Every append carries them too. The seal's
  reply is the only source of "I never stored this", so no read needs to seal.
- **Deletion follows a confirmed trim.** The first plan deleted on receipt. Then a new owner can miss
  the only member that trimmed, and need entries that are gone. With that plan restored as a
  deliberate bug, the simulation stalled at seed 4,404.
- **Nothing is buffered for a slow member.** The tolerance depends on `w` alone, so the other members
  may have gaps. Writing to only `w` members would save a third of the bytes on three machines; it was
  not done, because the spare copy is what survives a lost machine plus a flipped bit.
- **Slowness is counted in timer ticks**, not elapsed time, so that the owner's own pause is not
  blamed on its members.

## What went wrong

| Mistake | Found by | Correction |
|---|---|---|
| Peers recorded the sum of a server's two journal positions. Twenty unseen checkpoint writes hid eight lost output writes, and a second disk fault lost an entry | Cluster simulation, after about 31,000 seeds | One position per journal. Owners also audit segments after a member restarts, for writes that no peer saw |
| Repair was limited in bytes only. With 200 simulated machines, one failure made 40 logs re-encode hundreds of tiny entries over 64 members: 62,000 appends/s against 10,000 before, and 20 false failovers | Large simulation | A message counts as at least 32 KiB: 27,000 appends/s and no false failover |
| A shard did not record its index, so another server's journal files would decode to wrong entries | Review | Shards carry their index, and the directory its server's identifier |
| Compaction never ended when a file's manifest outweighed its shards | Storage simulation, 3 of about 2,500 seeds | The manifest counts as live |
| A retransmission that found the socket's queue too long counted as sent. After a partition, a node's logs got about 256 KiB to each peer every 1.6 s | Audit. The simulated network had reported empty queues | It stays due until it is sent (4e93cdd). Recovery after healing fell from 6.0 to 2.3 s |
| A batch whose sync had failed was trusted after a restart, because Linux keeps serving its pages | Review | The last batch is written again at start |

## Does the simulation find bugs?

`storage/check-mutations.sh` applies 20 deliberate bugs. With independent random faults it found 18.
It missed, in 20,000 seeds each, a new incarnation that accepts appends and an ownership check with a
quorum of one: superseded owners learned of their successors too soon. Withholding metadata at random
did not help. One compound fault did: cut off an owner together with a minority, replace it, and
sometimes wipe a sealed member and move it to the old owner's side.

With that fault, all 20 are found: 18 within 900 seeds, an ignored rollback at seed 8,942, and the
new incarnation's appends at seed 16,946. The unchanged code passes 100,000 seeds.

It nevertheless missed a real bug, which the cluster simulation found in 1 of 102,500 seeds. Recovery
took the trim index before it read the tail, but counted replies that arrived during the read toward
its quorum. The new owner then waited for ever for deleted entries. Recovery now starts over when a
late reply has a higher trim index.
