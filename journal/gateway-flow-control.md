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
