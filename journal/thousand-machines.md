# From 5 to 1,000 real machines

The figures that still hold are in [docs/scale.md](../docs/scale.md). This is how they came about.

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
| Relaying the shuffle through servers | Not built. Steady state did not need it, but see the tunnels below | Open |

With a tolerance of 2, one sampled machine was 80% busy and four were at 50 to 59%. Equal partitions on unequal machines, rather
than messages, therefore look like the next limit. Placement by measured load is the redesign to try; it was not tried.

## Failures and wrong guesses

- **The first saturation run measured the generator.** It reached 0.9 million events/s, with the load process in the serial
  collector 55% of the time.
- **An owner that only clients cannot reach.** At 1,000 machines, tunnels failed on machines with many peers. Where servers
  noticed, the controller moved the tasks. One owner lost its links to 13 load machines only: `status` showed nothing wrong, and
  those producers waited until the run was ended. The simulation partitioned nodes from nodes, never from clients. Clients now
  report such an owner.
- **One gateway for each load machine gave 11.5 million events/s.** One machine held its share at a p99 of 816 ms while others
  fell 45 s behind, so the cluster was not the limit. With two gateways each, 12 of 16 caught up. Three of the other four also
  compressed, as half the machines did in that run.
- **Opening the shuffle's 30,000 connections under load** stalled keys for 15 to 58 s, in the runs in which tunnels failed. A
  two-level relay would cut the peers of a ledger's machine from about 400 to under 100, and is worth building for that reason.
- **A flaw in the runs with 5 and 25 machines.** A few servers of the previous cluster were still running, and each machine
  refused about six connections a second from them. That is small against their 1,500 segments a second.
