# Keeping one record from ending every node

## The problem

Job code runs in the node's JVM. A record that made it create an oversized array, allocate in a loop or call `System.exit` ended
the process; the task failed over, replayed the record, and ended the next one. An oversized array caused 23 exits in 39 s.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Count the exits of each task's owners in the metadata | A failover takes milliseconds and a restart seconds, so two of three nodes are down before a pattern exists. It cannot name the record, or tell a task from its neighbors |
| A security manager, and `Thread.stop` | Both are gone from later JDKs, which nodes may run on |
| A process for each job | Isolates everything, but costs a JVM for each job and machine |
| Insert checks when a job's classes are loaded | Turns each fault into an error inside the stage, where the existing code names the stage and record |

`-XX:+ExitOnOutOfMemoryError` had to go: it exits before any handler runs, also for `ByteBuffer.allocate(Integer.MAX_VALUE)`
inside the JDK, where no check can be inserted. A node now halts if that error reaches one of its loops, or if a full collection
leaves 97% of the heap in use.

## Whom to blame for a full heap

A thread's allocated bytes include garbage, and the heap's growth includes other tasks. `HeapWatchdog` takes the smaller of the two,
between collections that fall into one call of job code. The limit is a quarter of the free heap, and at least an eighth of the whole.
By calculation, a quarter of the whole heap would be too late: with 384 MiB it takes three young collections, after which the old
generation is full.

## Results

With three servers and heaps of 384 MiB and 3 GiB, each of the three faults suspended its task and named the stage and record. No node
exited, and the longest gap in a second job's output, whose input came every 0.5 s, was 1.0 s.

The checks' cost is within the noise. Three alternating runs of `gtflow bench --warmup 35 --duration 15` on 32 AMD EPYC cores gave 2.71,
2.41 and 2.74 million events per CPU-second before, and 2.57, 2.79 and 2.67 after.

## Gradual leaks

An operator that kept 1 MB of each record ended two of three servers: each call was short, and its task moved on to the next node.
Allocation counts cannot tell such a stage from a busy one, and extrapolating from samples would count shared objects many times.
So when a collection leaves little free, each task walks its operators' fields for a lower bound. A stage that holds more than is free is suspended.

With heaps of 512 MiB, 1 GiB and 5 GiB, and arrays of 200 bytes to 1 MB, every leaking task was then suspended and no node exited.
A second job's p99 was 1.2, 4.2 and 1.1 s, on a machine whose load average passed 120.

[Other leaks](bug-leak-over-many-tasks.md), and [reflection and native code](bug-native-crash-ends-nodes.md), needed further mechanisms.
