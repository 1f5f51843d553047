# Idle timers behind broken links

## Problem

A model tester cut one link while every key sent twice a second. Between two servers, 72 keys of HTTP gateways got 78 to 84 sessions. Between `send` and one server,
36 keys got 49. A node that was paused for over 20 s [had the same effect](bug-paused-node-hides-http-requests.md).

All three have one cause: the watermark advanced unless somebody reported waiting input, and the report needed the path that was broken.

## Java producers

| Option | Assessment |
|---|---|
| The task polls each producer | Thousands of idle gateways would be asked by every task, and one that goes offline would delay all timers |
| Hold the watermark on the client's report to the controller | That report takes over 3 s, and a watermark trails by 1 s |
| **The producer reports through another server** | Chosen. After 0.5 s without a status it sends one `WaitingInputReport` for all such tasks, and repeats it every 2 s. Jobs without idle timers send none |

A producer that reaches no server at all is offline, and its keys are idle as far as the cluster can know.

## HTTP

An HTTP client reports nothing, so the relay must rule out that a request waits in the node that accepted it. It checkpoints those entry nodes and its recent
producers (`EntryNodes`), and each poll of its watermark confirms that the nodes reach it. A node that sent any frame in the last 0.5 s needs no ping. An unconfirmed poll is an interruption.

| Option | Assessment |
|---|---|
| Answer 503 sooner, or relay through a third node | Neither helps a paused node, and 503 does not help a gateway that knows one address |
| Wait for every node that is down | A worker without HTTP clients would stop the timers |
| Wait only for the producers that last used the node | A load balancer sends the next request anywhere |
| A longer fixed limit | It misses the 30 s for progress, and still gives a wrong result after a longer pause |
| **Wait until the node returns, exits or is removed, or all recent producers have sent again** | Chosen |

**The price.** A paused node and a lost one look alike. If a machine that served HTTP loses power, and a producer of the last 10 minutes never sends again, all idle timers
of that job wait for an operator. With thousands of gateways that is the usual case. It is an exception to the 30 s for progress, preferred because a split session cannot be repaired.
`status` names the node and the command. A killed process delays nothing beyond the earlier 20 s, since its address refuses connections.

**Not covered.** A request in a node that this relay had not heard from for 10 minutes, or one sent to the paused node after all producers were heard again, has only those 20 s.

**Result.** On three real servers, two runs each gave 72 sessions for 72 keys behind a link between servers, also with gateways that know one address, and 36 for 36 behind a client's link.
Only one of those four HTTP runs had requests that waited for 15 s; the others' longest wait was under 5 s. Revision 9acb93c8 gave 84 sessions in one run.

**Next.** The random simulation has no invariant against an early idle timer behind a broken link. Holding only the keys of the unheard producers would remove most of the price. That needs the producer of each key's last record.

**Test.** `IdleTimerLinkTest`. It replaces a test by which a window closed within 30 s after its HTTP node lost power; that still holds if the process is killed, another node fails, or the gateways send again.
