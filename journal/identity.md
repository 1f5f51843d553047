# Identity: who may vote, and who may prove absence

## The problem

Release 0.1.0 decided a server's incarnation in a start-up check of its own. A process claimed a higher incarnation at a
majority of witnesses, and a server that found itself superseded erased its Raft store. Operators' mistakes, tried on real
processes, destroyed clusters whose data was intact: two unmounted volumes, a staging cluster with one production address in
its list, and one flipped bit on each of two servers. The check also waited for a majority of a stored list, which could be
outdated, and nothing stopped a second process with the same disk.

## The models

`MembershipModelTest` explores two finite models breadth-first. They were written before the start-up code, and the first
calls the product's `DiskClaim`. Raft itself is abstract in both, and neither covers bootstrap or addresses.

| Model | Servers | States | Bound |
|---|---|---|---|
| A disk and its copy, against witnesses | 3, 4, 5 | 73,430; 28,688; 60,276 | 5, 4 and 4 starts or writes |
| Original and empty disks on a majority | 3, 4, 5 | 2,352; 3,828; 98,000 | None |

The rejected rules stay in the test, each with a counterexample:

| Rule | Shortest counterexample |
|---|---|
| Witnesses compare write counts only | The original starts and is observed; a copy from before that start is accepted, and both run |
| The highest start token wins | The same: both tokens have the same count, and the copy draws the higher random bits |
| Any start supersedes the disk (0.1.0) | One server is down; another starts empty, and then on its volume. Two current disks of three cannot resume |
| A committed registration supersedes the disk for good | A leader appends the registration of an empty disk; the volume is mounted again; the entry commits. The Raft configuration names a disk that may no longer vote |
| An empty founder that no witness knows votes after a timeout | Two empty disks form a majority without the last commit |

The fourth rule was the plan. Registering a replacement only after its predecessor's failure has committed does not save
it: the failure of one server and the registration of another can share a batch. So incarnations have no order. A disk that
has every write of its own incarnation is as good as one that was switched off, and may register again; Raft's
configuration alone says whose vote counts. Witnesses keep what they saw of up to 8 incarnations for that.

## Checking in the handshake

A check at the start needs a quorum, or it misses evidence; and a quorum needs a current list, which a restarted server
cannot have. With the last 16 (token, write counts) pairs in the handshake, the witness makes the same comparison whenever the two
first meet. The start then needs no quorum. It waits 12 s for missing witnesses, which covers a server that boots 8 s after the
others and leaves 18 s of the 30 s for recovery. The token alone was not enough, as the second row above shows, and the previous
token alone is pushed out by a restart that the witness misses.

## Two processes at one address

A connection from a new process used to replace the session of the old one, so a clone and its original displaced each other in turn.

| Option | Why not |
|---|---|
| The process connects to its own address | A clone whose host name resolves to loopback reaches itself |
| A starting process uses one-shot connections | Up to three TLS handshakes for each of 89 witnesses, none reused afterwards |
| Every inbound connection is verified by a call back | Doubles the handshakes of a cluster restart |
| **Probe the address only on a conflict, and once for each start** | Chosen. These costs are counted, not measured |

## What the random simulation found

- **An old copy with a current Raft store** (6 of 16 seeds). The first implementation judged each store by itself. A copy that
  was a few seconds old had old journals, but the metadata had not changed, so it voted. That made the Raft store on the real
  volume old, and two such mounts left no majority. Journals that lack writes without being damaged now put both stores in doubt.
  The model missed it because it has one store.
- **A false duplicate** (11 of 16 seeds with rotated addresses). A process that answered at a stale address kept the address's
  owner out. Only a process that states the address as its own now counts as the incumbent.
- **A late registration removed a live voter** (5 of about 5,000 seeds). A controller without a majority queued the registration
  of an empty disk, and committed it with the real disk's vote. It removed the old voter before the successor had caught up, which
  also cut that server off from the metadata for 3.5 s. The model had assumed one atomic replacement, and the leader now makes it so.
- **A relayed position under an old token** (one run of 1,000 servers). A witness heard a restarted server's position through a Raft
  relay before its handshake, recorded it for the previous start, and then refused the intact disk. Raft positions now name their run.

## A worker that outlives a restore

Three real servers were restored from copies while a worker kept running. The worker's metadata was ahead of theirs, so it took each
restored server for a superseded process, and ended them 10 times in 45 s. Once their Raft index had passed its own, it applied entries
of the new history to the old one. Afterwards one task never started, and another could not read its checkpoint log. With copies of
running servers, the worker's tasks simply continued on the older journals: 7,000 further records were acknowledged, and none could be
read. The simulation had missed both, because its restore also restarts the workers.

| Option | Why not |
|---|---|
| A hash chain over the metadata | A copy of running servers can have the same metadata and older journals |
| The worker only refuses the servers that contradict it | It never gets metadata again |
| The worker witnesses in memory, and exits at the first contradiction | Built first. In seed 16, one zeroed sector on one server ended a worker |
| **It refuses such a server until it learns of its registration, and exits when they exceed the tolerance** | Chosen. Without the refusal, it would send trim marks to the first restored servers |

That was not enough for a worker without tasks, which sees no write counts. With one lost Raft entry, it skipped the restored
cluster's first entry and continued. That entry always begins a term, so the metadata feed now states its index and term.

Workers then exited needlessly in 6 of 850 seeds, even after a plain restart. They had received a restarted server's journal position
through their machine's server, and recorded it for the previous start. Journal positions now carry their start token.

In seed 3007044, a plain restart of the only server ended a worker. A delayed frame of start 3 arrived after the worker had accepted
start 4, and before its metadata had that registration. Start 3's claim lacks start 4, so it looked like an older copy. Ignoring every
predecessor would leave the worker refusing forever if that process really resumes. The worker now still refuses a registered process
at once, but probes its address, and counts the contradiction unless another process of that server answers.

## A worker that misses a restore

One of three servers was down since the copy, so its copy lacked nothing. The other two were started 15 s apart, and the worker took
each for a minority's loss. Its tasks continued on the older logs, and 100 new records were not flushed within 60 s of simulated time
(`inputAfterAStaggeredRestoreIsReadable`). Only the last option below was built.

| Option | Why not |
|---|---|
| The worker counts contradictions for longer | It writes before the second server starts, and unrelated losses would end it |
| An owner ignores confirmations from a member that has lost entries | The append does the damage: it carries durable and trim marks, also to the intact member |
| An owner reads its last entry back after each member's restart | Every append, poll and publication needs that gate, and a relayed append passes no handshake |
| **The first controller after a restart raises the epochs of the workers' tasks** | Chosen. It detects nothing and ends no process |

Members used to learn an epoch only from its seal, which left the old owner time to write. They now also take it from their metadata,
which includes their own registration and therefore the new epochs. The cost is one recovery of each worker's tasks whenever a server
becomes the controller before its process is registered, as after every restart of all servers.

## A history id replaces the workers' checks

The new epochs did not fence a task that had moved after the copy: its worker's epoch was higher still. In
`RestoreScenarioTest`, such a worker resumed just after the restored servers had registered, and 100 new records were never flushed.
The checks also ended workers needlessly. In seed 4018696 one server had lost its last write, which was tolerated; a minute later
the cluster shrank, the tolerance fell to 0, and a worker counted the old loss as a restore.

| Option | Why not |
|---|---|
| A token in each append | Trims, discards, channel frames and acknowledgments from the lost history do damage too |
| Every worker restarts with each new history | One restarted server that wins the election would restart all workers |
| Refuse messages across Raft terms | Every election would interrupt the workers' commits |
| **A history id in the handshake, and random term ids** | Chosen, and the only one built. A message costs one map lookup and no bytes |

Workers no longer witness servers, so the contradiction counts, their expiry and their probes are gone. A worker whose metadata the
copies contain now continues, which exposed one more path: its hot standbys hold entries of the lost history, and must be discarded.

## A slow restart that was the reader's

Seed 4010987 had all output 31 s after a power loss. The first guess was the sum of the 12 s wait for witnesses, the controller's grace
and rebalancing. A trace showed all input acknowledged after 17.9 s. The reader's two route polls and its reads were all waiting at
destroyed machines, and it checked for silent polls only after a successful read. It now also does after a failed one or a move, and
that seed takes 18.2 s. The grace could still have added 15 s to the 12 s if nodes returned one by one, so its limit now counts
from the start of the process.

## The successor of a sole bootstrap voter

A paused server keeps its connections, so for about 6 s nobody called the empty process that had taken its address. That process formed a
cluster, and a deploy would have made it permanent. Waiting longer would delay every new one-server cluster. Instead the cluster probes silent
servers, and calls a successor within its 1.2 s. Behind a partition the two cases cannot be told apart, so `status` reports the split.

## Leaving a cluster without a supervisor

Empty servers cannot know that an unreachable cluster exists, so they found one, and leave it later. Resetting Raft, the
replica and the journals in place would need a reset path in each. Instead the node writes the other cluster's id with no
incarnation, and `NodeProcess` builds a new node in the same JVM. That is safe because no job code has run in it.
