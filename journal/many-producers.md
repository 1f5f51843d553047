# Ten thousand producers

`gtflow bench --producers 2500 --separate-clients` sent to three servers, so each server had 10,000 connections. In the first
two sections every client had a thread of its own. [Another entry](measurements-0.1.0.md#many-producers) has the resulting figures.

## A retry storm

In the first run, servers and clients shared five cores. The kernel divides time among threads, so the servers got a quarter
of a core and lost their controller. They then refused route requests, and each client repeated three of those every
100 ms. Nothing was acknowledged, and the producers had not finished two minutes after the load had ended. A profile of the
servers showed little besides these refusals.

Exponential backoff would delay a single client's failover. Instead, a route response now carries the number of clients that
wait at the node, and a client waits 0.5 ms for each of them, from 100 ms to 5 s, before it repeats a route request or a
probe. That bounds a node's retries at a few thousand a second, and changes nothing below 200 clients.

| One run each; other changes landed between the two versions | Before | After (1d057e7) |
|---|---|---|
| Servers on two cores of their own, all paused for 10 s: longest latency in one load process | 30.8 s | 15.9 s |
| Servers on the clients' cores | No recovery | Almost no progress under load; exact once it ends |

The second row was still a failure. Blaming it on the client threads alone was a wrong guess.

## Steady state

At one or two events a second, a producer sends nearly every event in a message of its own, and gets an acknowledgment for it.
At 20,000 events/s the servers used 1.1 cores, half of it in `sendto`, `recvfrom` and `epoll_pwait2`. No method in the
profile depends on the number of connections. At 100,000 events/s, 100 producers took 0.35 cores and 1,000 took 0.80.

That run's p99 was 2 to 7 s. With all clients' connections on four threads (831eb98) and the changes below, it is 0.8 s.

## Congestion collapse

Without the threads, overloaded servers still stopped. Overload raised the message rate in five ways:

| Cause | Change |
|---|---|
| A refusal carries a sender count of 0, which cut the linger from 500 ms to 100 | The count ignores refusals, and falls by an eighth for each report (5bff55e) |
| Windows count bytes, so each producer kept sending 2 kB batches to a silent task, and replayed them one by one | A task's producers share 16,384 small batches in flight. Waiting ones are merged up to 16 KiB (5bff55e, 4e7c5a8) |
| A refused producer retried after 5 ms | Retry and probe intervals grow with the sender count (5bff55e) |
| One pass of the main loop read or wrote all 10,000 sockets, and every step of a commit or heartbeat waited for a pass | Nodes are written to first, and 128 clients in each pass (64a9533). After a pass of 30 ms, clients are read in turn, 128 in each pass (6c9db6c) |
| Clients probed a silent owner every 2 s and reported it after 6 s, so the controller moved its tasks | Both times grow with the number of clients (6c9db6c) |

Three cold servers on one core were offered 800,000 events/s. Thousands of events acknowledged per second, one run each:

| Seconds | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | 70-80 |
|---|---|---|---|---|---|---|---|---|
| Before | 0 | 0 | 0 | 1 | 3 | 232 | 46 | 68 |
| After (0022c8e) | 17 | 463 | 908 | 1,194 | 1,077 | 843 | 790 | 737 |

The changes were not measured one by one, but two intermediate runs show that the last two are needed. Without the read limit,
servers that got 0.75 cores at the peak load acknowledged under 4,000 events/s on average for 100 s. With it, but with the old report delay,
servers on one core made progress and had a false failover after 20 s.

Merged batches stop at 16 KiB because a refused one has cost a full transfer: 10,000 refusals of 256 KiB would be 2.5 GB. Merging
when a batch is queued (5bff55e) copied records repeatedly and did not cover a replay, so it now happens when the batch is sent.

## Small batches in the task

The chain amortizes parsing and key lookups over one call, which at the peak had 25 records. `BatchQueue` now joins queued small
batches up to 64 KiB (d6daaa2). At a million events/s from 10,000 producers on four clients, truck tasks took 652 ns per event without
that, and 393 and 414 with it.

## What remains

The kernel takes two thirds of the main loops' time, mostly to send acknowledgments; on loopback that includes delivering them.
Encoding those messages takes 8%. Only fewer batches would lower the cost much, and a longer linger adds its length to the latency.
