# From 5 to 1,000 real machines

The figures are in [scale-0.1.0.md](scale-0.1.0.md). This is how they came about.
[saturation.md](saturation.md) and [broken-links.md](broken-links.md) continue it.

## Message budget

A message costs these machines about 225 µs to send and 150 µs to receive. A checkpoint on a stripe of width n is 2n messages
at its owner, and with one task for each machine 2n more as a member of other stripes. At n = 64 that is 48 ms of CPU for each
checkpoint a second: 3 a second take 14% of the machine, and the 50 a second of a 20 ms interval are impossible. The 300 by 100
shuffle is cheap by comparison, because 6,000 charges a second bound its frames. Producers send 300 frames for each linger.

## What was compared

| Choice | Result | Decision |
|---|---|---|
| Fixed intervals (200 and 20 ms) | 25 machines were 77 to 82% busy at 1.5 million events/s | |
| Intervals that grow with the stripe | 100 machines were 31 to 59% busy at that load, with stripes 2.6 times as wide | Kept |
| 64-wide stripes against a tolerance of 2, at 100 machines | 20.0 against 27.4 million events/s | Wide stays the default, since it is the promise; the setting is documented |
| Producer compression, at 5 machines | 2.80 million events/s without, 2.63 with. The tasks' share of the core rose from 16 to 33%, which cancelled the saving in the tunnel | Off by default |

Those runs measured 20 s after 45 s, and gave 2.80, 8.23 and 20.0 million events/s at 5, 25 and 100 machines.

## Where a saturated machine's core goes

Medians over the machines, from `/proc`, in percent of the core. The rest is the tunnel, the kernel and the hypervisor.

| Run | Task | Main loop | JIT | Idle | Rest | Packets received/s | MB/s |
|---|---|---|---|---|---|---|---|
| 5 machines, fixed intervals, after 30 s | 15 | 9 | 15 | 0 | 53 | 1,110 | 49 |
| 100, fixed intervals, after 60 s | 9 | 9 | 10 | 0 | 68 | 2,237 | 29 |
| 100, extended intervals, after 110 s | 11 | 6 | 4 | 13 | 64 | 1,764 | 39 |
| 5, final, after 110 s | 23 | 5 | 1 | 5 | 64 | 1,714 | 96 |

The first two rows give 107 µs for each packet in either direction, and 7 ns for each byte. At 100 machines, each of 90 producers
sends a machine only 400 kB/s, so statuses, probes and TCP acknowledgments weigh much more than at 5.

## The second series at 100 machines

Each row but the first three had different machines, so **the gain of each change was not isolated**. Runs marked with an asterisk
were ended before their final check, and are no results; their live check found no wrong record.

| Change | Million events/s | Observation |
|---|---|---|
| Fixed intervals of 346 and 173 ms | 26\* | Two thirds of the machines saturated |
| Fixed intervals of 1 s | 29\* | Bound by the generators |
| The same with at least 25 ms between syncs | 31\* | The journal thread had used only 1%. Not kept |
| Intervals extended when a producer's buffer is full | 12\* | Collapse: see below |
| [Extended by a standing queue](checkpoint-intervals.md); windows from free space; default JIT thresholds | 36\* | No refusal; 17 machines saturated |
| The same with handovers of 32 MiB (90b3b53, removed) | 20.7 | No fewer packets, since batches are split at 256 KiB |
| Final code with a tolerance of 2 | 39.2 | Five machines saturated; the median was 72% busy |

The final code's run with the default tolerance was lost: its load processes started before the deploy.

- **Congestion collapse.** The producers' windows added up to the bound of the source queue, and each may exceed its window by
  a batch. The slowest machines therefore refused batches: one received 34 MB/s and processed about 11. Those machines set the
  rate of all. Windows now divide the free space, and refusal starts at twice the bound.
- **Early compilation hurts one core.** With lowered JIT thresholds, the compiler still took up to 28% of a machine after 70 s.
  Machines with at most two cores keep the default thresholds.
- **The slowest machine decides.** In the run with 20.7, three machines had processed 28, 34 and 37 million events, and the other 97
  at least 48 million. With one partition for each machine, placement could only move such a partition onto a fast machine that
  then runs two. The fastest were about 40% idle, so that should remove the outliers, though not reach 70%. It was not built.

## The two-level relay

Commit 3deb5f3 sent small frames and delayed acknowledgments through one server for each 32 senders and 16 receivers, which held
them for 40 ms. Both runs used the same 410 machines, the 300 by 100 job and 1.5 million events/s.

| | Direct | Relay |
|---|---|---|
| A ledger's machine: busy, median and worst | 42%, 64% | 31%, 48% |
| Its sockets, median | 330 | 179 |
| A truck task's machine: busy | 29% | 28% |
| Longest latency in each 2 s, mean | 951 ms | 972 ms |
| Longest latency during warm-up | 5.8 s | 4.0 s |

It was removed, because latency did not improve and a paused relay would delay keys that have no task on it. The direct run has no
final check: its fault script later restarted servers on a wrong port, and then killed the remaining majority.

**That decision may have been wrong for this network.** No tunnel failed at 410 machines, so the comparison could not show the relay's
purpose. At 1,000 they failed again, and the relay was not run there.

## Stalls at 1,000 machines

The hosting service listed machines that hundreds of peers could not reach, while the controller still could.

- After 436 servers were killed, one task went to such a machine. It moved again 35 s later, which explains the 42 s.
- A broken link was reported after four failure timeouts, and the timeout grows with the servers: 23 s at this size, and 58 s more
  if over eight nodes had to be emptied. Both delays now count the configured timeout, which gives 8 and 20 s. A test with 600 simulated
  servers fails without the first change. The second has no test of its own, and neither was run on real machines.
- One ledger task moved three times in 31 s, the first two times to such machines.
- The same faulty machine was chosen three times in four minutes. Probably its isolation ends when nobody reports its links any
  more, and it is then among the emptiest. Remembering such nodes as the last choice, as is done for 10 minutes for those that
  clients cannot reach, is the next thing to try.
- The timeout for fetching a jar now grows with the cluster. The slowest of five deploys fell from 42 to 21 s, but the cause
  of the 42 s was never confirmed.

## Failures and wrong guesses

- **The first figures measured compilation.** The same code gave 2.7 and 4.5 million events/s on two sets of five machines after 70 s.
- **Stripes were blamed for most of the loss at 100 machines.** With five members instead of 64, a machine still receives 1,430 packets a second.
- **The first saturation run measured the generator.** It reached 0.9 million events/s, with the load process in the serial
  collector 55% of the time.
- **An owner that only clients cannot reach.** At 1,000 machines, tunnels failed on machines with many peers. Where servers
  noticed, the controller moved the tasks. One owner lost its links to 13 load machines only: `status` showed nothing wrong, and
  those producers waited until the run was ended. The simulation partitioned nodes from nodes, never from clients. Clients now
  report such an owner.
- **One gateway for each load machine gave 11.5 million events/s.** One machine held its share at a p99 of 816 ms while others
  fell 45 s behind, so the cluster was not the limit. With two gateways each, 12 of 16 caught up. Three of the other four also
  compressed, as half the machines did in that run. Three gateways on 8 cores were enough.
- **Opening the shuffle's 30,000 connections under load** stalled keys for 15 to 58 s, in the runs in which tunnels failed.
- **A flaw in the runs with 5 and 25 machines.** A few servers of the previous cluster were still running, and each machine
  refused about six connections a second from them. That is small against their 1,500 segments a second.
