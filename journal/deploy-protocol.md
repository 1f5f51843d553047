# Deploys that survive the failure of any node

## Problem

A deploy is several steps: upload, type check, reserve the name, store the jar, create the tasks, wait for them. The
node that runs them can be killed or paused between any two. A rejected job must leave nothing behind, and a jar must
be as durable as the state that only its code can read.

## Where the jar lives

Only the last option was built; the others were ruled out on paper.

| Option | Verdict |
|---|---|
| In Raft | Every server would store and snapshot every jar: 64 GB of writes for one 64 MiB jar at 1,000 voters, in the path of failovers |
| A file pushed to each node | Needs its own repair for new, wiped and absent machines |
| In a log that every node decodes itself | Each node would contact at least k members, 16 on a wide stripe, and storage would need reads without ownership |
| In a log owned by a one-partition task, which serves chunks | Chosen. Fencing, repair and deletion come from the task machinery. The owner sends the jar once per node, which is slow for a large jar on a large cluster |

A 60 MB jar deployed on three nodes in 3.6 s, and the fleet job's small jar in 1.2 s, most of it the command's JVM
start.

## How the client waits

One long request cannot tell a slow deploy from a paused node. So each long operation has a random id, a node answers
within a second with "complete" or "not yet", and after 3 s of silence the client repeats the request elsewhere. Two
nodes may then run one deploy at once. Each step is therefore derived from the metadata and committed by compare-and-set,
and the definition records the id, so a repeat recognises its own job.

The first client tried servers in list order and paid 3 s for each silent one, so `status` could not succeed with the
first four down. It now probes up to 24 servers, 100 ms apart, and takes the first healthy one.

In the 1,000-node simulation (3 ms of CPU per new connection), all tasks ran after 12 s but the deploy returned after
41 s. Asking every owner at once blocked the node's main loop past the client's timeout, so the client moved on and the
next node did the same. Requests in batches of 16, with a timeout that grows with the cluster, brought it to 10 s; the
two changes were not measured apart.

Wrong guess: that a node in contact with the controller is current enough. The cluster simulation sent `stop` to one
node and `resume` to another that had not yet seen it, and the second failed or did nothing. Every operation now begins
with an empty commit, after which the node's metadata includes all earlier ones.

Wrong guess: that repeating a finished deploy is harmless. In 10 of 102,500 seeds a delayed attempt ran after the
job had been deleted, and deployed it again. A deploy now carries the next job id at its start, and stops if any job
from that id on has been deleted. That check reads local metadata, so a create that was already in flight still left an
empty job in state `deploying`. The create is now a compare-and-set on the job's id. It is encoded as an update of
version 0, because a new kind of change would renumber those in stored Raft logs.

Two designs were dropped before they ran:

- Deleting an abandoned half-deployed job before reusing its name. A node with stale metadata would delete a job that
  had meanwhile started. The new deploy overwrites it by compare-and-set instead.
- Deleting by name. A delayed duplicate would delete the next job of that name. The client resolves the name to an id
  first.

`DeployFaultTest` restarts or pauses a node during a deploy and during an upgrade, with messages lost, duplicated and
delayed. 400 seeds passed.

## Job code is not trusted to be deterministic

Every node runs `define` again to get the functions. A job that reads the clock there could build a graph other than
the checked one, so a node compares the two and suspends the task if they differ.

## Jars in memory

Nodes wrote each jar to a file, and the JDK read classes from it without checking a checksum. One flipped bit changed a tariff, and a full or
hung disk kept tasks from starting. Now the compressed jar stays in the heap, and every entry is verified at each load.

The JDK's `ZipInputStream` would have needed no library, but has no random access, so all classes would be held uncompressed. With Commons Compress, a
test that flips a bit in every byte of a jar found what checksums miss: a damaged signature silently ends the directory, and the job
ran without a resource. The entry count and both copies of each name are therefore compared too.
