# Backlogs beside live gateways

Unless stated, figures are single runs of three servers on three cores of an 8-core AMD EPYC virtual machine, with the load on the other five.

## Windows

A producer's window was the task's queue divided by the number of producers, and the task woke only at its tick or after an eighth of the queue.
One busy producer among idle ones therefore got one small window a tick. Its backlog then lengthened the tick, because backlogs were averaged by bytes.

| Option | Verdict |
|---|---|
| The credits of channels (`CreditBudget`) | Not built. A grant costs a round trip, or a reservation for each of 10,000 idle producers, and must be revoked from clients that vanish |
| Measure each producer's round trip | Not needed. The free queue, divided only among producers with a backlog, exceeds what a 150 ms link holds |
| Advisory windows by reported demand, a wake-up when a window is full, and turns for backlogs behind live batches | Chosen. Channels and producers share the queue and the memory budget, but not the grant logic |

| Events/s | Before | After |
|---|---|---|
| One truck's producer alone; beside 15; beside 63 idle ones (unpinned, "before" on another machine) | 3.8 million; 27,000; 6,800 | 4.2; 4.8; 4.3 million |
| One gateway of 40,000 with 30 s of backlog, beside 100 live ones | Still 25 s behind after 12 s | Current within 4 s; the others' p99 was 511 ms |
| One gateway at a 150 ms round trip | Not run | 2.2 to 2.6 million; 300,000 over HTTP |

The three changes were not measured one by one.

## HTTP memory

Bodies drew on one semaphore as their bytes arrived, so uploads that had stopped held it until the idle timeout, and pages were not counted at all.

| Option | Verdict |
|---|---|
| A fair share for each connection | No. Stalled uploads of decreasing sizes still take everything, and 200 fast ones all stop halfway |
| Abort whoever has held memory longest | No. Slow but healthy uploads would abort each other for ever |
| Two pools by size; large bodies reserve their whole length; only transfers that make no progress are aborted, and only under pressure | Chosen |

A page first asks for at most 192 KiB, and reserves memory only if a partition has more. Otherwise every idle long poll would hold a reservation.
**Wrong guess:** that counting a shared page once for each reader was harmless. With 500 followers and a 5 MB page it exhausted the pool, and a slow
reader was disconnected.

## HTTP latency

100 gateways, each with one request in flight, sent 300,000 events/s. A record waits for the previous request and then for its own.

| Version | `billing` p99 |
|---|---|
| The relay checkpoints an eighth of a tick after a request, instead of at its tick | 715 ms |
| A sixth, and a source that only relays feed also checkpoints between two ticks | 295 ms; 345 ms with `early-compilation.options` |

Flushing after every request would have let one HTTP producer multiply the checkpoints of a job that Java clients feed.

## An HTTP backfill

200 gateways released 60 s of 240,000 events/s in 8 MB bodies, beside 100 live ones, 12 s after the servers started.

| Version, each with those above | Live `billing` p99 of the run | Worst second after the first six |
|---|---|---|
| The relay admits small bodies first | 5.6 s | 6.6 s |
| Each node passes on about 16 MiB at a time | 14.5 s: a live body that had grown past 256 KiB lost its turn at every retry | 16.5 s |
| Without `early-compilation.options` | 3.9 s | 4.4 s, and then 1.4 s |
| Slices of 1 MiB, three bodies at a time | 3.8 s | 1.2 s |
| At most 40 MiB of large bodies that began in the last 4 s | 0.98 s | 1.0 s |

The last step halved the longest garbage collection. The backlog took 31 to 35 s in the last three runs, with all three cores busy: an event
over HTTP costs about 2.7 µs and 400 disk bytes, since the relay stores it on three servers.

## Ten thousand Java gateways

| Load | Release | Small producers send one bundle to one node, which forwards it |
|---|---|---|
| 1.5 million events/s, 3 partitions | 2.90 cores, 1,280 ns in main loops, p99 1.8 s | 2.63 to 2.75 cores, 885 to 1,037 ns, p99 1.5 to 2.1 s |
| 300,000 events/s, 48 partitions | 2.79 cores, p99 7.9 s | 2.97 cores, p99 4.4 s |

All of these runs nearly filled the three cores. **Wrong guess:** that system calls were most of the cost. At 48 partitions sending is now 6% of a
server's CPU, but reflective encoding and decoding of the forwarded batches and statuses is 17%, compilation 15% and garbage collection 12%. A bundle still
has a full header for each partition, for two or three records. Sending on the tasks' tick, and holding statuses for 150 ms instead of 50, gave no
measurable gain; the first was dropped.

## Their return after a restart

All three servers restarted under 10,000 TLS gateways, after the changes in [many-connections.md](many-connections.md).

| Version, each with those above | Until no gateway is stalled |
|---|---|
| Three connections for each gateway | 51 s |
| Routes, probes and replays use the forwarding node too | 47 s |
| The linger follows the server's count of clients, not only the task's | 39 s |
| That count applies from the first record; retries are three times rarer; routes are not fetched again while a poll waits; a busy node is kept | 24 s |

Fewer handshakes alone gained little, because retries kept the cold servers busy. In the third version the compilers took 41% of a server's CPU, and TLS at most 17%.
