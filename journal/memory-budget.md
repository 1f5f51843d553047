# One memory budget, and full disks

## Problem

The shares of a node's heap added up to 101% with the young generation, and several bounds held for each task, so they grew with the task count. One load of 340,000 values of 1 KB into 120 tasks,
on heaps of 512 MiB, had ended with a failed `send` or a lost node. Its logs were not kept.

That load did not fail again in three runs, two of which shared three cores; up to 328 of 491 MiB were live. **With 240 tasks and heaps of 320 MiB, servers ended with `OutOfMemoryError`.** That the first failure had the same cause is likely, but not shown.

| Heap dump at 299 MiB, with 80 tasks | MiB | Counted |
|---|---|---|
| Manifests with inline runs, kept by the callbacks of checkpoints in flight | 86 | No |
| The same bytes as log entries and shards, and in send queues | 58 | Partly |
| Inline runs | 55 | Yes |
| Cached values | 49 | Yes |

A store's inline size was fixed at its creation, from the stores that existed then. Tasks that start together therefore all got the size of a lone one.

## Changes

| Change | Gain, one run each |
|---|---|
| One allowance, a twelfth of the state limit divided by the store count, bounds a store's inline runs, uncommitted changes and growth above the limit. Callbacks drop the manifest | The load with 240 tasks passed, with at most 265 MiB live. `CacheGovernor` was active too |
| The allowance also bounds recent pages | They were 40 MiB of a cache of 108 MiB in that run's dump. Not measured again |
| `CacheGovernor`: the cache yields what a full collection finds above two thirds of the heap, and follows the buffers between those | A job with a static table of 150 MB on heaps of 512 MiB: 370 to 404 MiB live and 23 to 29 full collections without it; 330 to 345 MiB and 16 to 17 with it |
| The watchdog requests no collection right after a full one | Two of eight full collections in one log were such requests. Not measured again |
| The launcher leaves 280 MiB beside the heap, and gives a small heap's young generation at most a quarter | Not measured |

**600 tasks with 1.5 GB of state, on three servers with the heap of a 1 GiB container, stayed under 876 MiB resident**, and restarted in 27 s on three shared cores. That run used only the C1 compiler, and
the others with all compilers took 830 MiB for one task. Nothing enforces the resident size: a limit on direct buffers would only turn an excess into an exit.

G1, above 4 GiB, rarely collects fully, so there the shares alone apply.

**Rejected:** counting a table's rows at 1.25 times their size instead of 1.5, which would cache 17 MB more heads for a billion events. That margin is also the hysteresis between evicting keys and shrinking the
array. Without it, evictions free nothing that counts, and `KeyedStoreTest` exceeded the limit.

## Full disks

| Fault | Fix | Test |
|---|---|---|
| A replay waited for its flush, so a task that moved could not serve its sinks | After 3 s it continues with flushes in memory, up to twice the tail, which they replace | `LargeStateTest` |
| Only sweeps that were due ran for a stalled flush | Any sweep does, until the base has grown by eight runs | `StoreBoundsTest` |
| **No sweep could free space then.** A manifest without the pending flush was never logged, so nothing was trimmed | Such manifests are logged | The same |

Using the merges' reserve for a replay's flushes was rejected: checkpoints may have taken it. On simulated disks of 45 to 60 MB, updates still did not resume by themselves: the checkpoint journal, or new keys
in the base, took the reserve of 4 to 6 MB. Recovery without added space is therefore shown only for one store, and not for a cluster.

## What remains

1. Keep part of the disks' reserve for merges alone.
2. A replay whose flushes exceed twice its tail still waits for space.
3. With twelve tasks on a node, the fleet job's fill evicts heads, which one task keeps. See [plain collections](plain-collections.md).
