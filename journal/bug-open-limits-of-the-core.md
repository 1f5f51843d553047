# Open limits of storage, identity and placement

A review of the manual found these. Each has a `@KnownIssue` test, and each simulated one passes without its trigger. No fix was implemented.

## status counts unread bad sectors as intact

`VolumeLimitTest`: a record's sectors fail on two servers, `status` still tolerates one failure 30 s later, and after that failure
the read does not end. A bad sector is indistinguishable from a good one until it is read. A continuous scrub would shorten
the interval from a day to one pass, but cannot close it.

## A majority on empty volumes founds a second cluster

`VolumeLimitTest`: a record that the second cluster acknowledged is missing once the original volumes are back. Two empty servers with a
silent third see the same as in a first start with one machine down. A fix needs outside input: an explicit command that founds
a cluster, or the cluster id in the configuration. Either changes how every cluster starts.

## Remounting replaced volumes on a majority stops the cluster

`VolumeLimitTest`: no server is connected 30 s after the remount. A record may be stored only in the two hidden directories, so continuing
could lose it. Waiting is the safe choice. Admitting an empty directory only on an operator's command would prevent the situation, and end automatic repair.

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
