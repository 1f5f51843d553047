# Making the simulation find operators' mistakes

Release 1b45a35 passed 5,000 seeds, and yet an unmounted volume or two flipped bits destroyed a cluster. The simulation drew only
faults that the design expected, and ended them before it checked progress. Each new fault was therefore first run against that
release, with `simulate --faults NAME`, which adds the fault to a random subset of the older ones.

## Seeds needed on the unfixed release

Seeds count from 0. A fault names a kind of event; servers, files, durations and the order of restarts are drawn.

| Fault | First failing seed | Failing | Symptom |
|---|---|---|---|
| `UNMOUNTED_VOLUMES` | 0; 3 | 14 of 16 | Clients are told that there is no job; no cluster forms again |
| `OLD_VOLUMES` | 0 | 15 of 16 | The cluster does not resume |
| `FOREIGN_VOLUMES` | 0; 2 | 13 of 16 | The volume is rewritten; its own cluster is destroyed |
| `COPIED_CONFIGURATION` | 0; 5 | 4 of 16 | A production server halts; intact servers erase their Raft stores at the next restart |
| `FOREIGN_ADDRESS` | 0 | 16 of 16 | Clients fail, or nodes of either cluster halt |
| `ROTATED_ADDRESSES` | 1 | 10 of 16 | No progress after the name caches are correct again |
| `CLONED_SERVER` | 0 | 14 of 16 | Neither process exits |
| `REPLACED_SERVER` | 0 | 12 of 16 | The repair, which includes the old process's exit, never ends. This check fires before any loss of records can |
| `RESIZE` | 2; 3 | 7 of 16 | The first server never rejoins; an intact majority cannot restart |
| `ROLE_CHANGE` | 0 | 7 of 16 | The returning server never votes |
| `LATENT_CORRUPTION` | 0 | 20 of 24 | A majority takes new incarnations |
| `DAMAGED_TAIL` | 13; 16 | 5 of 40 | Two owners of one epoch; records that were read are gone. Both followed a seconds-old copy |
| `WRONG_CLOCK` | 0; 3 | 5 of 16 | Timers fire early; records are deleted within their retention |
| `RETENTION` | 128 | 2 of 166 | After a repartitioning, a reader gets a key's records with a gap |
| `CODE_CHANGE` | 0 | 12 of 16 | A channel record crosses versions |
| `CLUSTER_RESTORE` | 1 | 10 of 16 | A cursor continues in another history |
| `TOLERATED_FAILURES` | 2 | 4 of 16 | The failures that `status` allows leave no majority |
| `LASTING_DISK_FAULT` | 4 | Up to 13 of 40 | Tasks stay `restoring`. It passed 16 of 16 until the model wrote the jar to disk, as that release did |
| `TRIGGERED_FAULTS` | 202; 860 | See below | Two of four voters commit; two leaders persist after the partition has ended |

## Triggers

The even quorum needs two faults, each within a millisecond of a protocol step. Three kinds of trigger were tried on the release.

| A fault follows | Seeds | Result |
|---|---|---|
| A frame or write from a call stack that the node has not used for 3 s | 5,300 | At seed 202, half of four servers declared the other half down, which showed as a wrongly refused removal. The histories never diverged |
| The same by stack and size, at least 20 ms apart; refusals ignored | Over 4,000 | Nothing |
| In half of the cases, a leader's first frame or write after its term or voters changed | 3,600 | Diverged logs and two lasting leaders at seeds 860 (four voters) and 3,127 (eight) |

The first guess was that stacks failed because all Raft messages left through one queue, but sizes did not help. A step causes
dozens of new stacks, so hitting two particular ones in turn is too rare. Stack triggers stay, since they need no knowledge of
storage, reconfiguration or any later protocol.

## Defects in the fixes

| Symptom | Frequency | Cause |
|---|---|---|
| A log entry was lost although `status` showed the full tolerance | 1 of about 1,700 | After an extent's truncation, the first repair made the file grow, so stale slots looked valid. Rewriting those in place overwrote repaired shards |
| A resumed node stayed down | 1 of 4,200 | One notification covered its registration and the revocation, so no retry was scheduled. The release had this too |
| A server with a full or read-only disk stopped the job | 20 of 469 with lasting disk faults, with the next two rows | It was registered, and got tasks, before it had finished starting |
| `status` counted a server whose writes took seconds | | Only a write of over 3 s was a fault |
| The heap grew behind a hung disk | | Each repeated audit queued another read |
| Two intact disks of three did not resume | About 1 of 300 with wrong volumes | The registration of an empty disk's dead process committed after the real disk was back, and evicted it |
| Servers on empty volumes formed a cluster that never yielded, and clients failed | 1 of 726, once power losses overlapped the mounts | A founder that stopped before saving its cluster id assumed that the cluster had had a job |

## Errors of the model

Many of the first failures were the checker's. Each correction states a precondition of a promise.

- A flush does not wait for a timer that is not due, nor for unacknowledged records that a restored relay still holds.
- Corruption counts as a failure until a scrub can have found it. The first 64 bytes of a write are a header only if it is the
  first since a sync.
- A new server or a client needs one running server in its list.
- In a cluster of two, one server stores no shards, so a copy of its disk can be current, and the original is then rightly old.
- The simulated handshake cached its result by peer, so a connection to a wrong address was admitted. That lost data, only there.
- A slowdown of job code that should have lasted seconds was charged for a whole batch, 38 s, because no event can run within an
  action. That was the only failure among 20,400 seeds.
- Tolerating the refusal of an upgrade during faults would hide one that can never drain. The run now repeats it afterwards.

With all faults drawn, the first 60 seeds detect each of the 24 bugs in `simulation/check-mutations.sh`.

A fixed limit on disk or heap use was not attempted: with tiny files, any limit that normal runs pass is far above a slow leak. The
check instead requires one window of 10 s without input, in which use grows by at most 16 KiB.
