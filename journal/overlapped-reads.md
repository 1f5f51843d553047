# Overlapping a task's reads

## The question for three machines

Locally, one task holds its rate with reads that are delayed by 2 to 10 ms, but that disk has unlimited parallelism. Does one task for each server hold 500,000 events/s of the billion case on
real disks and sockets, with 1 GiB, and how long do an upgrade, a lost server and a restart stall it?
