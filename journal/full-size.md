# The fleet job on 400 machines

400 one-core servers with TLS run 300 truck tasks and 100 ledger tasks. Four 8-core machines send 1.5 million events/s with `gtflow bench`, and check every record.
Traffic passes through tunnels that use each machine's core, and machines differ in speed by up to a factor of 2. Each figure is one run.

## Revision 9acb93c8

180 random servers (45%) were paused from second 160 to 220.

| | Default (stripes of 256) | `max.fault.tolerance=44` (64) | Limit |
|---|---|---|---|
| Deploy | 18 s | 13 s | |
| Before any fault | **Never current:** up to 115 s behind | `billing` p99 mostly 1.3 to 2.6 s; stalls of up to 14 s | p99 of about 0.4 s |
| Times that a healthy node was declared down; evacuated, by second 160 | 68; 56 | 10; 11 | 0 |
| Longest latency across the pause | 71 to 84 s behind, with the earlier backlog | 38 to 41 s | About 3 s |
| Tasks on their final owner: half, 90%, last | 2.7, 37, 48 s | 16, 32, 58 s | 2.2 s |
| Tasks first restored: half, 90%, last | 13, 27, 58 s | 13, 20, 35 s | |
| One restore of 200 trucks: median, 90%, longest | 9, 17, 29 s | 4, 12, 22 s | A few round trips |
| Output | Not checked to the end | Exact, 436 million events | |

The latency limit is one tick of 250 ms, two commits of 56 ms (the control below, with 30 peers) and the read. The recovery limit is the failure timeout of 2 s and a few round trips.

| Share of the median machine's core, seconds 100 to 160 | Default | 64 members |
|---|---|---|
| Computing: a task's thread | 0.5% | 0.9% |
| Sending and receiving: the main loop | 17% | 16% |
| Disk: the checkpoint journal's thread; waiting for the disk | 2%; 1% | 3%; 2% |
| The whole node process, with compilers and collector | 27% | 27% |
| Tunnels, interrupts and other processes | 40% | 38% |
| Stolen by the hypervisor | 23% | 14% |
| Idle | 7% | 18% |

The nodes took 107 cores for work that three servers do on 0.6. As a control, the same machines ran a Python program without TLS or disk, which sends to its peers at
aligned ticks, and waits for 15/16 of the answers:

| Peers; ticks a second | Median machine busy, with steal | Round: p50; p99 |
|---|---|---|
| 4; 4 | 5% | 4; 17 ms |
| 30; 4 | 14% | 14; 56 ms |
| 64; 4 | 21% | 22; 106 ms |
| 256; 2 | 37% | 130; 398 ms |

**Why the last were last,** with 64 members: the failure was detected in 2.2 s, and then 166 tasks started on 9 servers, up to 30 on one core. Those stalled, were declared down,
and passed their tasks on. In all, 195 tasks started 449 times.

## With the overlay and bounded placement

The simulation passed the configuration that collapsed, and local processes share no tunnels, so only real machines answer these questions:

1. Do [cells or the grid](overlay.md) hold the load with stripes of 256, and can one core carry a hub?
2. What remains of a node's CPU time and packets?
3. How long is the stall when 45% fall silent, with the controller and relays among them, and which phase of the takeover is longest?

`gtflow bench time-table` gave the tables. The steady part is seconds 50 to 100 of the load. Then one server is killed (second 102), 178 random servers and the
controller are paused (117) and resumed (157), and 10% are killed (192). Latencies are those of the worst load machine; the p99 is the median of its 2-second intervals.
Every run that reached its end was exact. The first two columns share one set of machines, and the others a second.

| | Grid, f6dd92fe | Cells, f6dd92fe | Pairs, 2d016d03 | Pairs, c5c0f681 | The same with cells | The same pairs, C1 only |
|---|---|---|---|---|---|---|
| Longest latency after the cold start, s | 27 | 16.6 | 5.2 | 4.2 | 4.2 | 5.5 |
| `billing` p99; longest latency, s | 4.9; 15.2 | 2.7; 9.6 | 1.4; 3.6 | 1.3; 2.6 | 1.1; 1.9 | 1.2; 2.4 |
| Mean wait for a write quorum, ms | 446 | 284 | 184 | 166 | 143 | 166 |
| Nodes declared down; evacuated, in 100 s | 0; 15 | 2; 20 | 1; 0 | 0; 1 | 0; 0 | 0; 1 |
| Median machine, % of its core: a task's thread | 0.7 | 0.8 | 0.9 | 1.1 | 1.1 | 1.2 |
| The main loop | 20 | 16 | 10 | 18 | 17 | 16 |
| The journal's thread; waiting for the disk | 2.9; 1.4 | 2.8; 2.7 | 2.7; 2.7 | 3.2; 2.4 | 3.5; 2.7 | 3.0; 2.4 |
| The optimizing compiler | 10.9 | 7.0 | 6.1 | 0.6 | 0.5 | 0 |
| The node process | 38 | 29 | 21 | 24 | 23 | 21 |
| Stolen; idle | 13; 13 | 5; 50 | 4; 61 | 3; 58 | 4; 58 | 4; 60 |
| Socket writes a second: median; busiest relay | 1,513; 1,949 | 187; 1,925 | 294; 1,892 | 310; 1,873 | 200; 2,004 | 304; 1,922 |
| Shards; ownership confirmations sent a second | 448; 757 | 938; 1,314 | 1,010; 453 | 1,021; 699 | 1,021; 642 | 1,021; 548 |

| Longest latency, s | Cells, f6dd92fe | Pairs, c5c0f681 |
|---|---|---|
| 45% silent, with the controller | 33.5 | 10.2 |
| Their tasks first restored: half, 90%, last | 10.9, 12.6, 15.9 | 6.3, 6.9, 7.7 |
| They return | 12.1 | 4.8 |
| 10% are killed | 9.5 | 4.5 |
| One is killed | Within the steady tail | Within the steady tail |

- **The largest kind of frame was not the shard.** Each read, and each poll of a sender's watermark, confirmed ownership with a round of 256 messages. Only the count by
  kind showed that; the next append now confirms most of them.
- **The grid combines too little.** Every machine is a relay, and forwards as frames arrive, so it wrote eight times as often as a member of a cell.
- **Excluding message code from the optimizing compiler was a wrong guess.** It saved 5.5% of a core in the compiler, and cost 8% in the main loop.
- **Why the last were last.** In the first runs, a few machines paused for a second or more again and again, and got their tasks back each time; one was a relay.
  In the 10.2 s stall, 2.7 s were the election, 1.7 s the verdict, 1.9 s the takeover, and the rest the pipeline's latency before and after.

## Cells, with reads confirmed by appends

The question: what does removing the confirmations gain, and what does a relay's pause between passes trade? Revision 6a029816 also has the new state store and producer
protocol. This third set of machines was noisier, so compare only within the table. All three runs were exact.

| A relay's pause for each write | 0.2 ms | 0.5 ms | 1 ms |
|---|---|---|---|
| Longest latency after the cold start, s | 6.9 | 9.7 | 6.9 |
| `billing` p99; longest latency, s | 1.3; 2.7 | 1.6; 10.0 | 1.5; 3.6 |
| Mean wait for a write quorum, ms | 185 | 159 | 185 |
| Nodes declared down; evacuated, in 100 s | 0; 0 | 1; 1 | 0; 0 |
| Median machine, % of its core: a task's thread | 1.1 | 1.1 | 1.1 |
| The main loop | 10.6 | 10.5 | 8.5 |
| The journal's thread; waiting for the disk | 2.6; 2.3 | 2.3; 2.4 | 1.7; 1.4 |
| The optimizing compiler | 2.8 | 2.5 | 2.0 |
| The node process | 18 | 18 | 14 |
| Stolen; idle | 4; 66 | 4; 67 | 4; 73 |
| Socket writes a second: median; busiest relay | 112; 3,050 | 103; 1,955 | 81; 1,035 |
| Journal syncs a second | 59 | 48 | 31 |

With 0.5 ms, the longest latency was 3.8 s after one kill, 12.0 s with 45% silent (half, 90% and all of their tasks restored after 6.8, 7.7 and 9.0 s), 5.6 s when they
returned, and 5.3 s after 10% were killed. The 10.0 s without a fault began with a server that answered nothing for over 2 s. Its task went to the only idle node, which had
been evacuated for pauses until 2 s earlier, and took 4.6 s to restore there.

### What stood in the way

The limit is a p99 of about 0.4 s, and the runs are at 3 to 4 times that. Machines are two thirds idle, so they mostly wait.

1. **Two commits in a row, each through six hops.** A quorum takes 160 to 185 ms whatever the relays' pause, and needs 15/16 of a stripe, which is nearly every cell. So it waits for
   the slowest of 20 relays, and relays run tasks too. Neither fewer packets nor a shorter pause moved it; the next measurement is the time in each hop.
2. **Shards, not packets, now cost the CPU:** about 1,000 a second in and out of each node, each with its own acknowledgment. 7% needs one entry for a cell's checkpoints, or one
   header for a bundle's shards.
3. **Ticks spread into 30 to 60 syncs a second,** where 4 to 8 would do.
4. **Producers and readers are still direct,** and a median node holds 83 connections.
5. **A stall is the election (2.7 s), the verdict, the takeover (about 2 s each) and twice the steady latency.** Lowering the last shortens every row.

## More spare members, and reads under a lease

The questions: in which hop does a commit wait; what does a quorum of 208 instead of 240 members gain; and what does halving the tick trade?
The last was dropped for a run of the multicast, which was ready by then. Both runs shared one set of machines, and were exact. Steady figures are from seconds 50 to 100.

| | 962c4803: [spares](stripe-spares.md) and the [lease](read-lease.md) | f6ebdae8: also multicast shards |
|---|---|---|
| Longest latency after the cold start, s | 12.4 | 8.1 |
| `billing` p99; longest latency, s | 1.05; 2.7 | 1.0; 1.9 |
| Mean wait for half of the members; for the quorum, ms | 102; 137 | 92; 125 |
| Median machine, % of its core: the main loop; the node process | 10.8; 18 | 9.0; 15 |
| Journal syncs a second | 50 | 26 |
| Median relay: idle, %; MB and socket writes a second | 21; 8.4; 1,580 | 29; 8.8; 1,620 |
| Longest latency, s: one killed; 45% silent; their return; 10% killed | 1.7; 9.6; 4.4; 4.2 | 2.0; 10.4; 4.3; 5.5 |

- **The relays' machines were the bottleneck,** which no earlier table showed, since it gave only the median machine. Their main loops took 20% of the core, and the tunnels most of the rest.
- **Wall clocks differed by 18 ms** (root mean square), which spread every tick.
- **`segments` had a median of 480 ms,** where the linger, the phase and one commit add up to 360. See [late batches](late-batches.md).
- **The longest stall of the mass failure** was one task that was restored on a relay, in 5.2 s against a median of 2.3. All latencies above 3 s after the return were planned moves.
- Two more runs lost their tables, because they were too large to copy and I released the machines before I checked. Their `billing` p99 over seconds 40 to 84 was 1.4 s with the earlier quorum of 240, and 1.3 s with fewer passes of the relays.

## Two relays for each cell

The questions: does a quorum get faster with two or four relays for a cell's shards; do batches really miss their tick; what do the spare members gain by themselves; and what is a node's CPU time once its code is compiled?

Revision 10072298 also has [waves and a shared tick clock](waves.md), and chooses relays by their steal time. All four runs were exact.

| Seconds 50 to 82 | Default | Four relays | No wait for late batches | Quorum of 240 | Default, seconds 140 to 180 |
|---|---|---|---|---|---|
| `billing` p99, s | 1.1 | 1.0 | 1.0 | 0.9 | 0.9 |
| Mean wait for a write quorum, ms | 115 | 107 | 99 | 112 | 78 |
| Median machine, % of its core: the main loop; the node process | 7.7; 14.1 | 7.8; 14.0 | 7.7; 13.4 | 6.9; 12.2 | 6.1; 11.7 |
| Median relay: idle, % | 46 | 49 | 46 | 53 | 58 |

The variants are within the noise. Compiled code matters more than any of them, and the optimizing compiler still took 2.2% of the core after 140 s.

The longest latency was 1.4 s after one kill, 11.2 s with 45% silent, 7.6 s in the 35 s after their return, and 3.1 s after 10% were killed. In the mass failure, tasks were assigned after 4.0 s, and half, 90% and all were restored after 7.1, 7.6 and 9.7 s.
The last ran on servers that had just become relays. The 7.6 s were a planned move to the one machine that was four times slower than the others; light tasks now stay where they are.

## Ticks without a margin

The questions: what does a phase of 0 gain, and what remains of the stalls without planned moves?

Revision 2aefaad2 also connects new relays before it uses them. Both runs were exact, on new machines.

| | Default, seconds 50 to 82 | Shorter waits in the relays, the same | Default, seconds 140 to 180 |
|---|---|---|---|
| `billing` p99; longest latency, s | 0.73; 2.1 | 0.65; 1.2 | 0.64; 1.0 |
| Mean wait for a write quorum, ms | 92 | 77 | 68 |
| Median machine, % of its core: the main loop; the node process | 7.1; 12.4 | 7.7; 13.8 | 5.9; 10.4 |
| Its task; journal; optimizing compiler; idle | | | 1.3; 0.9; 1.9; 82 |
| Median relay: idle, % | 53 | 53 | 60 |

The phase gained about the 100 ms that it had cost, judging by runs on different machines. Shorter waits trade CPU time for latency, and both targets are missed, so the default stayed.

| Seconds after the fault | New controller | Tasks assigned | Restored: half, 90%, last | Longest latency | Target |
|---|---|---|---|---|---|
| One server killed | | | | 1.2 | 2 |
| 45% silent, with the controller | 2.6 | 4.1 | 6.2, 6.6, 7.1 | 8.3 | 8 |
| They return | | | | 2.7 | 3 |
| 10% killed, this time with the controller | 0.3 | 2.1 | 2.9, 3.1, 3.7 | 4.8 | 4 |

## One wave for each interval

The questions: do ledgers that tick with the sources, instead of twice as often, save a node's CPU time; does an interval of 200 ms then meet the p99; what do smaller compilations and a quorum of 220 add; and where does a new controller's first second go?

Main of that day ran with switches for the variants (b8db1a5e; the switches were then removed), on one set of machines and in this order. All five runs were exact. The first run on new machines is often the noisiest, which favors the others.

| Seconds 50 to 82; latencies from second 40 on | Ticks of 250 and 125 ms | One tick of 200 ms | Also `InlineSmallCode=1000`, `FreqInlineSize=100` and a quorum of 220 | The same with 250 ms |
|---|---|---|---|---|
| `billing` p50; p99 on the worst load machine, ms | 450; 741 | 438; 603 | 450; 636 | 497; 760 |
| Mean wait for a write quorum, ms | 85 | 72 | 77 | 74 |
| Mean node, % of its core: the process | 15.8 | 14.4 | 13.5 | 12.1 |
| Its main loop; task; journal; optimizing compiler | 9.0; 1.7; 1.2; 2.8 | 8.1; 1.8; 1.0; 2.4 | 8.5; 1.8; 1.0; 1.2 | 7.5; 1.6; 0.8; 1.1 |
| Idle; stolen, % | 72; 2.7 | 76; 1.7 | 76; 1.9 | 79; 1.4 |
| Socket writes; syncs; checkpoints a second | 188; 23; 4.8 | 165; 19; 5.1 | 183; 19; 5.1 | 151; 16; 4.0 |

One tick of 200 ms became the default. A second tick, 40 ms later, takes only input that missed the first.
The compiler's options halve a cost that ends after some minutes, and add to one that does not, so they were not adopted. The smaller quorum saved a fifth of the bytes, and no visible time.

The run with faults had that tick and `InlineSmallCode=1000`. In its seconds 50 to 180, the median of the 2-second p99s was 0.54 s. A node took 11.4% of its core in seconds 140 to 180.

| Seconds after the fault | New controller | First verdict | Tasks assigned | Restored: half, 90%, last | Longest latency | Target |
|---|---|---|---|---|---|---|
| One server killed | | | 0.1 | | 0.9 | 2 |
| 45% silent, with the controller | 2.5 | 2.8 | 3.4 | 5.5, 5.9, 7.2 | 8.3 | 8 |
| They return | | | | | 3.3 | 3 |
| 10% killed, with the controller | 0.8 | 1.7 | 2.2 | About 3.1, 3.6, 4.2 | 5.7 | 4 |

- **Ending the wait for verdicts early** assigned the tasks 0.7 s sooner in the mass failure, and the longest latency did not change. In both failures, one of the last tasks ran on the same slow machine.
- **The controller probed nodes again whose verdicts were in flight,** and its wait for those second verdicts delayed the takeovers' commits. That is fixed, and has not run on these machines.
- **Rebalancing made about 45 single moves** after the failure and the return. They caused every latency above 2 s between the failovers.

## Compilation on one core

A local cluster of 64 servers showed that much of a main loop's time is profiled C1 code: with the thresholds of `one-core.options`, code that runs for each packet reaches the optimizing compiler after about 8 minutes, and code that runs for each tick never.
Lower thresholds took a third off such a node. The questions for 400 machines: which thresholds are cheapest there, with each node running one of seven sets; what do they cost in a cold start and a failover;
does a longer wait for late shards save syncs; do kept-alive idle connections shorten an election; and what does a new controller compute in its first second?

Three runs of 2057c235 shared one set of machines, and were exact. In the first, each set of options ran on 57 nodes, whose means these are, in percent of a core:

| Options | The process, seconds 0 to 20 | Seconds 180 to 240: the process | Main loop | Task | Compilers |
|---|---|---|---|---|---|
| Default: C2 after 50,000 calls | 27 | 11.4 | 7.0 | 1.5 | 1.4 |
| After 1,000 calls, `InlineSmallCode=1000` | 40 | 8.5 | 4.4 | 0.9 | 1.9 |
| Also `FreqInlineSize=100` | 36 | 9.3 | 5.3 | 1.1 | 1.6 |
| The same after 500 calls | 36 | 9.3 | 5.4 | 0.9 | 1.5 |
| The same as the third, with a young generation of 24 MiB | 33 | 9.2 | 5.1 | 1.0 | 1.5 |
| After 1,000 calls, with very little inlining | 29 | 8.6 | 5.1 | 1.0 | 1.1 |

Very little inlining cost a busy one-core server 7 and 18% more for each event, in two local pairs. The seventh set was meant to lower the compilers' priority, and did nothing: `CompilerThreadPriority` needs `ThreadPriorityPolicy=1`.
It equalled the third within 0.3, which shows the noise.

**A new controller gets a third of its process's CPU time.** In a profile of its first 2 s, the compilers had 60% of the samples and the main loop 37%, with no hot spot. Linking classes and lambdas, my guess, was 5%.
So the third run had the second set on all nodes, with the compilers at nice 8.

| | Mixed options, with a profiler | **Default** | Early compilation at a low priority | Target |
|---|---|---|---|---|
| Seconds before the first fault | 300 | 300 | 720 | |
| Longest latency of the cold start; current after, s | 5.6; 10 | 7.9; 12 | 4.3; 8 | 15 |
| `billing` p99, ms | 556 | 595 | 539 | 600 |
| Mean node, % of its core: seconds 100 to 180; later | | 14.7; 12.0 | 10.7; 8.9 | 7 |
| Later: main loop; task; journal; compilers | | 7.4; 1.7; 1.1; 1.4 | 5.9; 1.0; 0.8; 0.8 | |
| Later: the machine idle; stolen; waiting for the disk | | 77; 1.6; 0.9 | 81; 1.5; 0.8 | |
| Nodes emptied as slow before the faults | 0 | 7 | 9 | 0 |
| Longest latency, s: one killed | 1.1 | 1.1 | 1.7 | 2 |
| 45% silent | 11.2 | 9.5 | 10.5 | 8 |
| After it, s: new controller; assigned | 2.9; 4.2 | 2.6; 3.6 | 2.7; 3.8 | |
| Restored: half, 90%, last | 7.1, 7.9, 9.6 | 6.0, 6.8, 7.6 | 6.2, 7.0, 8.8 | |
| Their return | 3.4 | 3.5 | 4.6 | 3 |
| 10% killed, with the controller | 6.2 | 5.8 | 4.6 | 4 |
| After it, s: new controller; assigned | 0.5; 2.2 | 0.4; 2.1 | 0.4; 1.1 | |
| Restored: half, 90%, last | 3.7, 4.5, 4.9 | 3.5, 4.2, 5.0 | 2.1, 2.5, 3.2 | |

"Later" is seconds 180 to 240 for the default, and 660 to 720 for the other.

**The default stayed.** The other options save 3% of a core and a second of the controller's work, but meet no further target. Two of the stalls were longer, a saturated one-core server's cold start took 8.2 s
instead of 4.3 in the one undisturbed local pair, and a JVM without root warns about the priority. These are single runs, and an earlier set of machines gave the default 8.3 s, so a second's difference is within the noise.

- **TCP keepalives on idle connections** were in all three runs. After a kill, the election took 0.4 to 0.5 s, against 0.8 and 0.3 s in earlier runs, so their gain is not shown.
- **The two earlier fixes held.** No second verdicts and no rebalancing followed a failure. The return still cost 3.4 s without any move, so blaming the moves had been wrong.
- **The longer wait for late shards** was not run.
- **Each first block of an output log is a metadata commit.** From second 235 on, three a second cost every main loop about 1% of a core.

## What stands in the way

The limit is a p99 of about 0.4 s. Machines are 80% idle.

1. **CPU time.** With fully compiled code, a node still takes 8.9%, of which the main loop has 5.9. Its profile is flat, and half of it is about 200 socket calls a second. A tick of 250 ms misses the p99 and saves only a tenth.
   So 7% needs fewer packets for each tick: a node answers 40 reads and 20 batches a second directly, and syncs four times for each tick instead of once.
2. **A mass failure saturates the survivors' cores, mostly with cold code.** Of the 9.5 s, the timeout and the election take 2.6, the verdicts 1.0, and the median takeover 2.4, which is three exchanges with a whole stripe. The slowest one
   takes 1.6 more, and the pipeline before and after it 1.9.
3. **Members are blamed for their relay.** In two of three runs, five to nine nodes of one cell were emptied within 2 s, each for commits of about 0.5 s. A relay that is slow but meets its receipts' timeout would explain that; it was not confirmed.
   `SlowNodeTracker` compares a task with its group, and should compare it with its cell.
4. **The return of paused servers** stalls some keys for over 3 s. They become relays again and compile their first paths of catching up, but no measurement separates the causes.
5. Producers and readers are still direct. With four load machines they are half of a node's packets; with hundreds they would be nearly all.

**1,000 machines were not run,** nor 15 million events/s, nor `max.fault.tolerance=499`: all three were to follow once 400 servers meet their targets. [The simulation](../docs/reference/scale.md#1000-servers) of 1,000 resumes within 12 s after each fault.
