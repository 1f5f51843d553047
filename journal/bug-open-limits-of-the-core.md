# Open limits of storage, identity and placement

A review of the manual found these. Each has a `@KnownIssue` test, and each simulated one passes without its trigger. No fix was implemented.

## A task whose state fits on no remaining node waits

`ProgressLimitTest`: with three nodes at about 70% of their state limit and one killed, 466 of 704 keys progress. State lives in the heap.
A fix needs state on disk, or a limit that reserves the failed minority's share, which would pause jobs that run today.

## A suspended task stalls other keys once its senders' buffers fill

`ProgressLimitTest`: behind a full buffer, none of 30 other keys reaches the sink. With finite storage and an ordered producer, some
backlog must stop the input. Reading retained output back from the sender's log would raise the bound from its buffer to the disks.
