# Multicasts and waves

## Problem

With [the overlay](overlay.md), the fleet job was exact on 400 one-core servers, but `billing` had a p99 of 1.3 to 1.6 s, and a node took 14 to 19% of its core. A write quorum took 140 to 185 ms on machines
that were two thirds idle. Each node sent and received about 1,100 shards a second, each with its own header and result, and synced 50 times a second.

## Where a commit waited

Each link now times its round trip, less the time for which the neighbor held the receipt. Revision 962c4803, seconds 50 to 100 of the load, one run:

| Hop | Wait for the write, mean ms | Round trip, mean ms |
|---|---|---|
| Origin to its relay | 0.3 | 8.8 |
| Relay to relay | 12.7 | 21.6 |
| Relay to target | 11.8 | 10.7 |
| The journal: wait for other shards; sync | 5.6; 2.3 | |

Twice each hop, these add up to 99 ms; half of the members had answered after 102 ms, and the quorum after 137. Two findings were new:

- **The relays' machines were 77% busy**, with steal, while their main loops took 20%. The means over all machines had hidden that. Most of it is outside the process, in the tunnels. With a third of the writes, the busiest
  machine's system time fell only from 43 to 33%, so bytes seem to cost more than packets: about 13 ns each. One tick's shards are 2.5 MB into and out of a relay, or about 35 ms.
- **The wall clocks differed** by 18 ms in the root mean square, and by up to 64 ms; in the next run, by up to 128. Ticks followed them, so no tick reached a relay as one wave.

## Design

- **A multicast is a prefix and a suffix for each target.** The last relay concatenates them into an ordinary frame. It knows nothing about logs, a member checks epoch and incarnation as before, and only members acknowledge.
  Results use the same mechanism in the other direction, with the member's position as the prefix.
- **Not built: one entry for a cell's checkpoints.** It would divide a member's shards by about 15, but a relay would then write for owners that it cannot fence, and a takeover would have to seal other nodes' logs.
- **A relay recognizes a wave by its sources**, and not by a clock: it writes when most neighbors that were active in the last second have delivered. Fixed slots would need the phases of all jobs.
  One late entry costs nearly as many packets and syncs as a whole wave, so late shards wait longest, and for each other.
- **The price is paid by a lone frame in a busy cluster:** up to 25 and 20 ms at its two relays. `OverlayTest` therefore allows it 120 ms for a round trip, instead of 30. Retransmissions and requests take the second route, which waits 3 ms.
- **A receipt covers no frame that still waits.** Queues flush separately, so a killed relay would otherwise lose frames that it had confirmed.
- **Ticks follow a shared clock.** Each time exchange bounds a node's offset by its parent's time, between the request's departure and the reply's arrival. Clamping into those bounds needs no filter: a slow exchange changes nothing.
- **Two relays for each cell share the shards.** They were already connected, as the two routes. Two successors are now connected too, which raises a relay's peers among 100 servers from 27 to 36.
- **Relays are chosen by steal time, through the metadata.** If each node chose by its own round trips, a cell would have several relays, and each would write to all cells. A relay's round trips also include its own load, so it
  would always look worse than its idle successor. Steal as a share of the demanded CPU time has neither problem, but sees only hypervisors; receipts' timeouts and slow nodes cover the rest.
- **The shard index is arrays and one object for each shard**, in place of two trees and seven objects. The trees were a third of the main loop's Java samples.

The topologies `pairs` and `grid` [had lost](overlay.md#topologies-on-real-machines), and were deleted; 6abfc333 has them.
