# Rolling restart with under a second of stall

## Problem

On SIGTERM a node asks the controller to move its tasks. The first rolling restart under load was exact, but records
were up to 4 s late. The logs showed two separate stalls: one when the tasks leave, and one when they return.

Unless stated, figures are from a 32-core machine that was heavily oversubscribed, so only the log timelines can be
trusted, and no change below has a clean gain of its own.

## Leaving

The node exited as soon as the new assignments were committed, while the new owners were still sealing and reading logs
of which it was a member. Its sockets closed 0.9 s after it had stopped answering, so for that time it looked paused,
not dead. Restores took 0.7 to 1.3 s, even for an empty task.

It now keeps running until its tasks report as restored, and closes its sockets before the JVM exits. Restores took 0.13
to 0.26 s, on a less loaded machine.

## Returning

Rebalancing moved a task with 500,000 events/s onto a JVM that had run nothing yet. Records were 1.5 to 2.0 s late. The
first restore on that JVM took 0.6 to 0.7 s, and the second, of a small task, 0.2 s.

| Tried | Result |
|---|---|
| Fetch and load each job's jar when a node starts | No gain. First restores took 0.64 to 1.19 s with it and 0.55 to 0.98 s without, in two alternating pairs. Removed |
| Move the small downstream task first, so that it warms the restore path | Kept |

With both kept changes, on an idle 8-core VM, the busy task restored in 0.14 to 0.37 s. The longest billing latencies of
three runs were 0.85, 0.82 and 1.03 s. The worst intervals follow a move onto a new JVM, probably because it runs the job
uncompiled at first; that was not profiled.

[Copying the state before a move](takeover-time.md#planned-moves) later removed most of that stall.
