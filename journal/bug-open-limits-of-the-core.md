# Open limits of storage, identity and placement

A review of the manual found these. Each has a `@KnownIssue` test, and each simulated one passes without its trigger. No fix was implemented.

## A machine with several servers fails as several machines

`ProgressLimitTest`: three of five servers share one of three machines, whose loss stops the job. Votes and stripes count servers.
The fix is to give a vote and shards to one server of each machine label, with a migration of existing voters and segments.
Refusing a second server would stop existing clusters on one host.

## Above 90 machines, not every minority may fail

`StripeGroupPlannerTest`: 64 of 1,000 servers hold all shards of a segment. To survive any 499 losses, every write must reach
at least 500 servers, whatever the code. That needs stripes far wider than `StripeGroups.MAX_WIDTH`, and eight times the messages or more.

## A task whose state fits on no remaining node waits

`ProgressLimitTest`: with three nodes at about 70% of their state limit and one killed, 466 of 704 keys progress. State lives in the heap.
A fix needs state on disk, or a limit that reserves the failed minority's share, which would pause jobs that run today.

## A suspended task stalls other keys once its senders' buffers fill

`ProgressLimitTest`: behind a full buffer, none of 30 other keys reaches the sink. With finite storage and an ordered producer, some
backlog must stop the input. Reading retained output back from the sender's log would raise the bound from its buffer to the disks.
