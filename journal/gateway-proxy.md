# The cost of a small producer

**Problem.** 10,000 Java gateways at 1.5 million events/s took 2.75 cores at a `billing` p99 of 1.5 s, without TLS and with a linger of 500 ms.
The target was 2 cores and 600 ms with TLS.

## The limit

600 ms leaves 250 for the linger, so the servers receive 40,000 frames a second. In a profile on loopback, `recv` and `epoll_wait` took about 7 µs for each
gateway's frame, and TLS 6, forwarding included. Answering took 20 µs in `send`, which there includes delivery, and 4 in TLS. With the job's 0.64 cores,
that is 2.1 cores if every frame is answered, and 1.5 if every third is.

## Changes

- A proxy copies batches into one group for each partition without decoding them, and the task gets a group as one action.
- The task finds a producer by its grant id, and checkpoints only that id and the position.
- Statuses return with one of the producer's next bundles.
- Producers send in three slots before the tasks' tick, open through the proxy, and close their other connections.

| Single runs with TLS, 3 partitions and exact output | Cores | Main loops, ns per event | `billing` p99 | Acknowledgment p99 |
|---|---|---|---|---|
| All four, which were not measured one by one; busy 32-core machine | 3.46 | 1,558 | 0.85 s | 1.05 s |
| Every third frame is answered; the same machine | 2.26 | 891 | 0.72 s | 1.4 s |
| The same on three cores of an 8-core virtual machine | 2.55 | 985 | 0.87 s | 1.4 s |

**Wrong guess:** that an answer would be cheap while the connection's state is in the cache. Answers were a third of all CPU time.
At 48 partitions, three cores with cold code did not hold that load at all.

## Finding another proxy

A producer used to try one server after another, and by its constants could keep one without a controller for 40 s. It now asks more and more
servers at once, and takes the first that answers. All of three servers restarted under 10,000 TLS gateways, one run each, on different machines:

| A search reaches a majority after | Until no gateway is stalled | With 3,000 gateways |
|---|---|---|
| 8 s | 30 s | 16 s |
| 16 s | 19 s | 11 s |

In the second run each server briefly had over 7,000 sockets instead of 3,300. A probable cause is the membership refresh, which dials a
random server while the client has no connection.

## One connection for each truck

60,000 TLS gateways sent the peak load to nine 8-core virtual machines, whose network is tunnelled. Output was exact through a kill, but the `billing` p99
of the twelve load processes was 3.5 to 6.9 s, and seconds before the kill too. The servers had 2,215 to 12,640 sockets, and the main loops of the four with most
were 76 to 89% busy while their other cores were idle. Client sockets need threads of their own, and producers a more even choice of proxy.

## 48 partitions

    gtflow bench --set tls=true --partitions 48 --gateways 16 --producers 625 --separate-clients --warmup 80 --duration 22

The aim was a p99 of 1 s on 2 cores. A gateway's six trucks lie in about six partitions, so each frame holds six batches. Three servers and the generator shared 32 cores of an AMD EPYC virtual machine. The generator had a heap of 60 GiB; with 10 it printed no progress.

| One exact run | Cores | Tasks, ns an event | Main loops | I/O loops | `billing` p50; p99 |
|---|---|---|---|---|---|
| A linger of 500 ms above 2,560 clients of a server | 3.0 | 693 | 531 | 608 | 0.47; 1.2 s |

The load is now held, from about the tenth second. The longer linger's own effect was not measured. Queued batches are linked instead of hashed, which had taken 136 of the tasks' 1,200 ns in a profile.

**What stands in the way:** in a profile of 2,000 gateways, a frame cost the main loop 57 µs with cold caches: 17 for writes, 9 in TLS's reads, 8 in `recv` and `epoll_wait`. Each task also keeps and answers each producer separately.
Next: measure [higher thresholds for I/O loops](io-loops.md), and spreading these producers over both ticks; then one status for all of a producer's partitions on a server, and fewer answers.
