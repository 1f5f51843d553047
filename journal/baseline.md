# The baseline

Commit `ca94ef4`, tagged `baseline`, is the first that runs the fleet job from producer to reader
together with the benchmark command. Later versions are timed against it, alternately.

Every run below was exact: 3 servers, default settings, fsync on, JDK 17, on one 32-core AMD EPYC
virtual machine. Unrelated work raised that machine's load average to 120-245 for parts of each run.
That decides the p99 figures, so read them as upper bounds; in quiet 5-second intervals of the first
run the longest latency was 330-375 ms.

| `bin/gtflow bench` options | Events | Events per CPU-second | `billing` p50 / p99 ms | Resident MiB | Disk bytes per event |
|---|---|---|---|---|---|
| `--duration 120 --reread` (1.5 M events/s, 60,000 trucks) | 226,559,464 | **1,200,314** | 197 / 3,843 | 903 | 36.9 |
| `--rate 200000 --no-fusion --warmup 10 --duration 10` | 4,259,988 | 144,133 | 239 / 375 | 938 | 469.9 |
| `--rate 500000 --archive --fault kill --warmup 15 --duration 25` | 20,559,951 | 252,989 | 198 / 2,467 | 1,140 | 230.2 |
| `--rate 500000 --fault restart --fault-nodes 3 --warmup 15 --duration 25` | 20,559,951 | 270,790 | 206 / 5,667 | 822 | 69.8 |

- In the first run the cluster used 1.25 cores, and producers and readers 0.42: 900,315 events per
  CPU-second together. Nodes received 105 bytes per event.
- After the SIGKILL of the node with the controller and a ledger, its keys stalled for 1.5 s and the
  others for 0.5 s. After all three nodes were killed and started again, the longest latency was 6.1 s.
