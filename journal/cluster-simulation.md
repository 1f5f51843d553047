# What the cluster simulation finds, and what it misses

A simulation that passes proves little until it is shown to fail. So it was widened in two ways: with every operation that
a user can run during a fault, and with deliberate bugs.

## Defects found after adding HTTP producers and operator commands

| Symptom | Frequency | Cause and fix |
|---|---|---|
| A log entry was lost after two servers' files were truncated in turn | 1 of about 5,000 seeds | Peers witnessed the sum of two journals' positions, so unseen writes in one hid a lost batch of the other. Each is now witnessed by itself |
| A reader stalled for over 10 s with 12 of 25 machines destroyed | The first run | It asked one server for routes per timeout, and the dead ones were adjacent in its list. It now asks until one answers |
| A node removal succeeded but reported failure | 5 of 600 | The client's repeat found no such node. Removal is now idempotent |
| A running removal reported that no majority would remain | 2 of 6,000 | First taken for a rightful refusal, and the check was relaxed. The timestamps showed a repeat of an accepted request. Repeats now succeed, and the check is strict again |
| A replaced relay suspended itself with an error | About 1 of 500 | Its producer was fenced before the task was. It now checks its ownership first |
| `resume` directly after `stop` was refused as a concurrent change | 1 of about 2,000 | The job's version was read from a lagging replica |

Three failures were errors of the model. A producer paused before it took an epoch rightly fences its successor. The last
running node rightly refuses a drain. A founder that has never started cannot be told from one that lost its disk, so it
counts against the tolerance.

## Defects that needed 100,000 seeds

After 6,000 seeds passed, a run of 102,500 had 21 failures, and the next, of 110,000, had 3. None gave wrong output.

| Symptom | Seeds | Cause and fix |
|---|---|---|
| A deleted job came back | 10 | A delayed repeat of its deploy. A deploy now carries the next job id as of its start |
| A repartitioned task could not restore | 4 | Another partition's list was discarded between snapshot slices, so the next slice did not join. Such slices are now skipped |
| Log recovery never ended | 2 | A late seal reply counted toward the quorum, but its trim index was ignored |
| A drain never ended | 2 | The node had restarted meanwhile |
| Repair or a removal never ended | 2 | A repartitioning that rolled back left a log without an owner |
| A bare majority never started | 1 | Restarted peers still listed a removed server, and raised a starting server's quorum. The first fix only changed the first of the check's two rounds, and the seed still failed |
| A removal was refused | 2 | An error of the check: half of the remaining servers had just been killed. Tolerating every refusal once hid a real defect, so `ServerRemoval` derives from the simulator's processes whether it is right, and then requires the repeat to succeed |

One of 11,000 later seeds ended a restarted producer with `producer_fenced`. A replaced task owner had answered its probe, so it
chose a lower epoch than its dead predecessor's. Confirming ownership for each probe would cost a quorum round for every
producer and partition. Instead, a first handshake that is fenced starts again if a probed task has a newer epoch.

## Deliberate bugs

Of 23 bugs in checkpoints, channels, producers and sinks, 19 were detected at once, all within 116 seeds. The other four
showed gaps:

| Bug | Why it survived | Outcome |
|---|---|---|
| The producer's epoch is ignored | A woken producer sent the same lines as its successor, and positions deduplicated them | It now also sends a line that must never appear: detected by the first seed |
| A receiver checkpoints input that is only queued | No task had exactly-once channels on both sides, so none was blocked with input waiting | One more stage and a 2 KiB retention limit: detected by seed 375 |
| The fragments of an unfinished checkpoint are restored | Presumably because the fragments share a write and a sync | Not reached in 300 seeds; the tests of `runtime.checkpoint` fail for it |
| A superseded sink owner reports its end | Needs a flush, stale routes and a live old owner together | Not reached in 1,800 seeds; `ClientFaultTest` fails for it |

`simulation/check-mutations.sh` holds the 21 that the simulation detects. Read its output: twice a "detection" was really one
of the defects above, hit by a high seed.

Detection by a rare seed does not survive changes of timing. After the efficiency work, the queued-input bug passed 1,260
seeds, and storage's `new_incarnation_accepts_appends` passed 20,000. The scripts now check those two with `ChannelFaultTest`
and `LogTest`. Storage's `rollback_is_ignored` needed up to 14,400 of its 20,000 seeds, and may be next.

The ignored producer epoch later passed the script's 2,540 seeds, and 300 on 72fef351: a superseded client stops at its probe, and a batch names its
instance. `ProducerProtocolTest` now sends a delayed claim, and detects it. Removing only the batch's check passes
300 seeds, since an old grant has no holder. Two other mutations no longer compiled, and were corrected.

## The stored-format fixture

Its first run on a JDK 25 build failed. Sealed types were numbered in the order of `getPermittedSubclasses`, which javac 17
and 25 emit differently, so a rebuilt node could not read its own Raft log. Subtypes are now numbered by name.
