# A limit on tasks for each node

Only the metadata's bound of 32,768 tasks limited a plan, whatever the cluster's size. Each task has a thread, and state for each peer.

The fleet job was deployed on a local cluster of three default servers (3 GiB of heap each) that shared five cores. The load was
`gtflow bench --no-deploy --rate 20000 --hot-events 0 --warmup 2 --duration 8`. Each row is one run.

| `--partitions` | Tasks for each node | Result |
|---|---|---|
| 300, with `--no-fusion` | 601 | Deployed in 9 s. Output was exact, with a billing p99 of 2.6 s |
| 1,150 | 768 | Deployed in 7 s. Output was exact, with a billing p99 of 1.5 s |
| 4,096 | 2,732 | An idle node had 2,754 threads and 1.3 GB of live heap. Under load, no event was acknowledged in 10 s, a node was declared down, and nodes repeatedly lost the controller |

A first run deployed 1,000 and 4,096 partitions at once, on two clusters that shared those cores. The former took 18 s and caused a
false failover; the latter had not returned after 40 s.

The guess that 4,096 partitions crash every node and leave the job undeletable did not hold: in two minutes no node ran out of memory,
and `job delete` took 14 s. Restarts were not tried.

The limit is 768 tasks for each registered node, the most that was seen to work. A limit of 512 would refuse 300 unfused partitions on three nodes.
[Small heaps lower it](bug-task-limit-on-small-heaps.md). The check ignores the number of sender-receiver pairs.
