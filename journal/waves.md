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
- **The wall clocks differed.** By them, a third of the bundles arrived before they had left, by 12 ms on average and up to 64. That suggests about 18 ms between two machines. Ticks followed them, so no tick reached a relay as one wave.

## Design

- **A multicast is a prefix and a suffix for each target.** The last relay concatenates them into an ordinary frame. It knows nothing about logs, a member checks epoch and incarnation as before, and only members acknowledge.
  Results use the same mechanism in the other direction, with the member's position as the prefix.
- **Not built: one entry for a cell's checkpoints.** It would divide a member's shards by about 15, but a relay would then write for owners that it cannot fence, and a takeover would have to seal other nodes' logs.
- **A relay recognizes a wave by its sources**, and not by a clock: it writes when most neighbors that were active in the last second have delivered. Fixed slots would need the phases of all jobs.
  One late entry costs nearly as many packets and syncs as a whole wave, so late shards wait longest, and for each other.
- **The price is paid by a lone frame in a busy cluster:** up to 25 and 20 ms at its two relays. `OverlayTest` therefore allows it 120 ms for a round trip, instead of 30. Retransmissions and requests take the second route, which waits 3 ms.
- **A receipt covers no frame that still waits.** Queues flush separately, so a killed relay would otherwise lose frames that it had confirmed.
- **Ticks follow a shared clock.** Each time exchange bounds a node's offset by its parent's time, between the request's departure and the reply's arrival. Clamping into those bounds needs no filter: a slow exchange changes nothing.
- **Two relays for each cell share the shards.** They were already connected, as the two routes. Two successors are now connected too, which raises a relay's peers among 100 servers from 27 to 36, and `OverlayTest`'s bound from 30 to 36.
- **Relays are chosen by steal time, through the metadata.** If each node chose by its own round trips, a cell would have several relays, and each would write to all cells. A relay's round trips also include its own load, so it
  would always look worse than its idle successor. Steal as a share of the demanded CPU time has neither problem, but sees only hypervisors; receipts' timeouts and slow nodes cover the rest.
- **The shard index is arrays and one object for each shard**, in place of two trees and seven objects. The trees were a third of the main loop's Java samples.

- **A new relay gets frames only once it says that it has dialed**, and it dials 6 s after the last failure. See [below](#after-a-mass-failure).

The topologies `pairs` and `grid` [had lost](overlay.md#topologies-on-real-machines), and were deleted; 6abfc333 has them.

## Results

400 one-core servers with TLS, 1.5 million events/s, one run each, all exact. The first two columns share one set of machines, and the others a second. [full-size.md](full-size.md) has the faults and further variants.

| | 962c4803 | Multicasts and waves | Also the tick clock, the index and two relays (10072298) | The same, later |
|---|---|---|---|---|
| Seconds of the load | 50 to 100 | 50 to 100 | 50 to 82 | 140 to 180 |
| Mean wait for half of the members; for the quorum, ms | 102; 137 | 92; 125 | 87; 115 | 64; 78 |
| `billing` p99, s | 1.0 | 1.0 | 1.1 | 0.9 |
| Mean node, % of its core: the process; its main loop; the optimizing compiler | 19.5; 11.6; 2.9 | 16.3; 9.8; 2.5 | 15.3; 8.5; 3.2 | 12.3; 6.7; 2.1 |
| Median node: syncs; socket writes a second | 50; 111 | 26; 83 | 22; 91 | 21; 85 |
| Median relay: idle, %; socket writes a second | 21; 1,580 | 29; 1,620 | 46; 770 | 58; 870 |

**The targets are missed:** 60 ms for a quorum, 0.6 s for the p99, and 7% of a core. The changes of the third column were not separated, and the choice by steal time has no measurement of its own.

- **The cost of a frame was a wrong guess.** The main loop had seemed to take 25 µs for each frame, so removing most of the work for each was expected to halve it. It fell by a sixth. The cost follows packets and cache misses.
- **Four relays for each cell gained nothing** beyond the noise (107 ms against 115), and two were less than the expected halving of a relay's load.
- **Syncs fell to 21 a second, not to 8.** With aligned ticks a relay passes shards to other cells 10 times a second, but to its members 24 times, because some cell is nearly always late.

On a third set of machines, in seconds 50 to 82, waits of 12, 8 and 25 ms instead of 25, 20 and 40 took the quorum from 92 to 77 ms. The median node's CPU time rose from 12.4 to 13.8%, and the mean's from 13.7 to 13.9%.
That was one run without faults, so the longer waits remain; 3fbc48de has the shorter ones.

A profile of an ordinary node in seconds 120 to 180, as shares of its main loop:

| Work | Share |
|---|---|
| Netty, TLS and system calls, for 185 reads and writes a second. About half are with producers and readers | 48% |
| 1,200 shards a second and their results: decoding, the journal's index, encoding | About 28% |
| Everything else, none above 2% | About 24% |

The scrub took 7% of the process, to decode batch metadata that it only had to verify. It no longer does.

## After a mass failure

With 45% of the servers paused, the median seal took 1.2 s, twice as long as with one relay. Every node dialed the new relays of its cell at once, one of which then needed 6 s for its connections. And the
second route preferred an undialed relay to the first route's, so seals waited for those dials. Each bundle now says whether its sender is ready to relay.
`OverlayTest` shows that no request then waits for a dial while one connected relay remains. In the next run, on other machines, the mean seal took 0.42 s.

## What remains, in order

1. **The p99 is two ticks and one commit.** All stages of a large job now [share one tick](full-size.md#one-wave-for-each-interval) of 200 ms. A shorter one costs CPU time in proportion.
2. **A stalled relay still holds its cell's commits for 0.3 s**, until a receipt times out. Repeating the missing shards on both routes after twice the usual commit was designed, but not built: some commit is nearly always that late, and each repeat costs a wave.
3. **Producers and readers are direct**, and about half of a node's packets: 38 read requests and 16 batches a second. Batches should stay direct, since their 140 MB/s would saturate the relays. One subscription for all of a reader's partitions on a node
   would save most of the requests without any relay.
4. **The compiler still takes 2% of a core after 140 s**, and until then the main loop is a quarter slower. The thresholds in `one-core.options` trade that against the cold start, and have had one setting.
5. **1,000 machines have not run.** With the same job, a relay there has two thirds of the bytes and half as many packets again.
