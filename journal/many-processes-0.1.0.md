# 400 processes on one machine, in version 0.1.0

Each figure is from one run of `bench/many-processes`, on a virtual machine with 32 AMD EPYC cores and JDK 17 that also ran the load generator. The commit is `4d7de96` unless another is named.
Every output was exact. [The manual](../docs/internals/many-processes.md) has the method and the present figures.

## Without faults

These figures cover seconds 45 to 60 of the load:

    gtflow bench --nodes 400 --partitions 300 --stage-partitions ledger=100 --warmup 45 --duration 15

| | `4d7de96` | `1b45a35`, on the same machine | Target |
|---|---|---|---|
| CPU of the cluster | **10.0 cores** | 8.2 cores | 3 |
| Latency, p50 / p99 / maximum | 347 / **574** / 817 ms | 372 / 554 / 802 ms | p99 of 500 ms |
| Longest latency after a cold start | **11.9 s** | 7.5 s | 3 s |
| Failovers of healthy nodes during the cold start | **8** | 0 | 0 |
| Start of all processes; deploy | 22 s; 13 s | 18 s; 8 s | 60 s |
| Largest worker, peak resident | 102 MiB | 86 MiB | 150 |

**The figures in bold miss their targets, and are worse than the earlier release's.** Use one process for each machine unless tasks need
separate JVMs: three processes hold the same load on [under one core](../docs/performance.md).

- **Each process runs briefly, with cold caches.** The cost therefore follows wake-ups, and the truck tasks alone take about 3 cores.
  The measured commit spent about one more on parsing lines singly at low rates. Later commits parse them in batches, and have no figures for 400 processes;
  [on 100](worker-cost.md), at a quarter of the load, they took 2.44 cores where the release took 2.27.
- **Workers send through their machine's server**, which [combines their frames](../docs/internals/architecture.md).
- **In a local cluster of over 64 nodes, a busy worker reads its sockets every 90 ms**, and at each tick. Commits, restores and large transfers
  are not delayed, but other requests to a worker can be. `-Dgtflow.socketPollIntervalMillis=N` in `worker.jvm.options` changes the interval.
- **A cold cluster needs about 30 s to become current**, while 400 JVMs compile the same code. If other work takes part of the cores, it may not catch up.

The [journal](forwarding.md) has the cost of each kind of thread.

## Skew

In `skew`, about four trucks send half of the events, through eight producers, and windows last 1 s. On a development version that polled
every 125 ms, the load was held on 13 cores with a p99 of 599 ms over all keys.

## A paused server

In `pause-server`, the controller, which also forwards for about 43 workers, is paused for 10 s.

| | Longest latency of its keys | Other keys: p99; longest | Target for that p99 |
|---|---|---|---|
| During the pause | 2.4 s | 615; 936 ms | 1 s |
| After it resumes | 3.4 s | **3.2; 4.8 s** | 1 s |

After the resumption, the cluster takes twice its usual CPU time for about 8 s.

## Replay storm

In `storm-shuffle`, each of 300 senders feeds each of 16 `join` tasks. One of those is paused so that the senders build a backlog. It is then killed, and its next
owner is killed as soon as it has produced output. These runs shortened the pause to 15 s.

| | `4d7de96`, with 0.6 cores of steal time | An [experiment](forwarding.md#against-the-release) without short slices | Target |
|---|---|---|---|
| CPU of the cluster | 21.6 cores | 15.7 cores | |
| Output resumed after the first kill; the second | 3.2; 4.2 s | 1.5; 1.5 s | 5 s |
| Other keys' p99: in the pause; between the kills; after them | **2.3; 3.3; 6.0 s** | 0.66; 1.39; 1.03 s | 0.8 s |
| Most bytes in flight to the receiver | 3,135,616 | 3,136,192 | Its limit, 4,175,872 |
| Deduplication entries | 300 | 300 | One per sender |

**`4d7de96` missed the target for other keys.** It was still 4 s behind from its cold start when the pause began.

A sender with a full buffer stops its input, which delays all of its keys. So full backlogs and a low p99 for other keys
cannot hold together. By default, a silent receiver is replaced after 2 s, long before that.
