# What a channel costs

## At-least-once output of a source

An at-least-once channel saved only a quarter of the CPU time, because the source's task still logged every record on three servers.

| Option | Assessment |
|---|---|
| Log no output, and acknowledge input when the receivers have | Not built. One suspended receiver would stop every producer's acknowledgments |
| Pause the input until the output is acknowledged, then checkpoint | Not built. Sender and receivers would take turns |
| **Fix the checkpoint's content, send the output, and append at most 200 ms later with what is still unacknowledged** | Built in `468a53cb`, and removed as described below. A receiver can only make the append earlier. Behind a lagging one, the task logs first, as before |

The task confirms its ownership before it sends, or a superseded owner could pass on a fenced producer's records. Jobs with an idempotent
aggregate are excluded: a producer may repeat unacknowledged input after an upgrade, and the two copies would then differ.

Old and new ran side by side on one 8-core virtual machine, with the job of `ChannelCostTest`, unordered and at-least-once:

| Run | Before, ns per record | After | Ratio |
|---|---|---|---|
| 1 | 642 | 365 | 0.57 |
| 2 | 732 | 390 | 0.53 |
| 3 | 766 | 446 | 0.58 |

Beside an ordered channel, which took 318 ns, it took 331. The target of 350 ns is thus met only on a quiet machine, and order still costs nothing
that could be saved. A first measurement showed only 1,100 against 780 ns: starting a second producer and attaching a profiler had made the JIT compiler a third of the time.

## Shuffling every event twice

A profile of `bench --no-fusion --stage-partitions join=6` after 60 s, at 1,900 ns an event on a machine with a core of steal:

| Part | Share |
|---|---|
| Sockets, shards and journal: 344 network and 317 disk bytes an event | 34% |
| Stages and state | 22% |
| Record codecs | 18% |
| JIT compiler | 7% |
| Building checkpoints | 7% |
| Channel classes and routing | 5% |

No redesign was built. Only the first hop has a stateless sender, so logging just its input positions would remove at most half of the first
line, and the target needs the whole cost halved. An exactly-once sender would also have to replay producers in the same interleaving, including one that
never returns. The remaining candidates are cheaper codecs, writing short-lived entries to a write quorum only, and partitioning at the producer so that
the first hop is fused.

## Early output and exactly-once sinks

Sending before the checkpoint was first allowed in front of `deduplicate` and `reorder` too, on the guess that the producer always repeats
what was lost. When a source and its producer crashed together, an exactly-once sink kept debits without their credits: its sum was 1,409
instead of 0 (`PartialRecordTest`). Excluding such jobs was not enough: an at-least-once sink could still expose output
that no checkpoint of the source covers, which breaks the central rule. The mechanism was removed, and its gain with it.
