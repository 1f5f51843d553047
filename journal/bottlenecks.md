# Finding the bottleneck

**Problem.** A task had one figure for its time, the share in which its thread worked, and its lag ended where an operator took the record.
With 90,029 records behind a slow event-time stage, `status` showed 104 ms of lag. A wait for a service was called "CPU", a spill "user code", and a node that was bound by its collector "slow: network".
