# Open limits of storage, identity and placement

A review of the manual found these. Each has a `@KnownIssue` test, and each simulated one passes without its trigger. No fix was implemented.

## A suspended task stalls other keys once its senders' buffers fill

`ProgressLimitTest`: behind a full buffer, none of 30 other keys reaches the sink. With finite storage and an ordered producer, some
backlog must stop the input. Reading retained output back from the sender's log would raise the bound from its buffer to the disks.
