# Ten thousand producers

Four `gtflow bench --producers 2500 --separate-clients` processes sent to three servers, so each server had 10,000
connections. Every client has a thread of its own.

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

The second row is still a failure: servers need cores that 10,000 client threads cannot take.

## Steady state

At one or two events a second, a producer sends nearly every event in a message of its own, and gets an acknowledgment for it.
At 20,000 events/s the servers used 1.1 cores, half of it in `sendto`, `recvfrom` and `epoll_pwait2`. No method in the
profile depends on the number of connections. At 100,000 events/s, 100 producers took 0.35 cores and 1,000 took 0.80.
