# The remaining cost of plainly written jobs

After the [state layout](state-layout.md) changed, the plain fleet job still took 2.1 times the example's CPU. In a profile of its chain,
the map lookup for every event took 29%, value state 18%, and creating and packing strings 6%.

Separate processes on the busy host differed by up to 1.5 times for the same code. So all variants ran in one JVM, in separate class loaders,
and took turns on the same input, one checkpoint's records at a time. Figures are the median ratio of the chain's CPU time, with JDK 17 on an AMD EPYC.
The same code still differs by about 4% between two compilations. The jobs are those of `ChainBenchmark`, and their output checksums were equal.

## Each change

| Change | Job | Time after, against before | Kept |
|---|---|---|---|
| **A cache of the map entry that each key read last, in the row layout** | Plain fleet; product counts | 0.83; 1.08 | Yes. Product counts never enables it |
| One string cache for each store, of up to 8,192 entries, and strings equal to the key bypass it | Plain fleet | 0.91, 0.96 | Yes |
| Its entries in order of arrival, at most 4,096, so that frequent ones share cache lines | Plain fleet | 0.97 | Yes |
| Prefetching cells without a loop, and their references in a pass of their own | Plain fleet | 1.03, 0.99 | No |
| Packing a string's characters without a loop | Plain fleet | 1.06, 1.05 | No. Removing both again gave 0.96 to 1.05 in five jobs |
| Writing a value to its row from locals, not through an array | Plain fleet | 0.96, 0.97 | Yes |
| Letting `get` and `set` be inlined again | Plain fleet; the example on a cluster | 0.91, 0.97 in separate processes; 0.97 | Yes |
| **A copy of the operator class for each function of `map`, `filter` and `flatMap`** | Six such stages, with parsing | 0.80: 31 of their 60 ns | Yes |
| The same for each input of a two-input operator | Plain fleet | 0.95, 0.97 | Yes |
| **Short ASCII strings from the deprecated constructor, which is inlined** | Parsing; balance; sessions | 0.83; 0.91; 0.93 | Yes |
| A codec class for each record class, whose method handles are constants | Top purchases; balance; moving sum | 0.88, with a larger initial string cache; 0.97; 1.02 | Yes |
| New arrays for buffered records, and the active key as an index | The example, under G1; with the serial collector | 0.91, 0.92, 1.01; 0.97 to 1.02 | Yes |
| One comparison for the example's route box | The example | 0.96, 0.97, 1.00 | Yes |
| Transactions that save the row without allocating | Moving sum | 1.09 | No |
| Prefetch batches of 64, 128 or 256 records | Plain fleet; the example | 0.99 to 1.05; 1.01 to 1.06 | No |
| Loading input 1 KiB ahead while record lengths are walked | The example | 0.97 to 1.08 | No |
| Loading each prefetched row again, two records before its use | The example | 0.99 to 1.05 | No |
| Prefetching rows with stores instead of loads | The example; its tasks on four clusters | 0.95 to 1.00; 0.92 to 1.04 | No |
| Loading the whole string cache for each batch | Plain fleet | 0.97 to 0.99 | No |

On three servers, side by side, the plain fleet job went from 779 to 606 ns an event, and its `billing` p99 from 353 to 339 ms.

The entry cache holds words, not the decoded object. Java cannot prefetch an object's second cache line, the objects would be promoted to the old
generation, and their size would be unknown. Fusing a whole chain into constants was not built: it needs new classes for each task, so every failover
would start in the interpreter.

**Wrong guesses.** Loops looked expensive in the profile, but their samples were cache misses. Larger inlining budgets (`-ClipInlining`, `InlineSmallCode=8000`,
`FreqInlineSize=600`) gave 414 against 416 ns. Longer allocation prefetching gained 2 to 5% in the chain benchmark, and lost 4% on a cluster.

## Memory for each key

The key table doubled, so a row was counted twice, and a record of a key and a number took 128 bytes where version 0.1.0 counted 110. A job near its
state limit would have stalled after the upgrade, as `HotStandbyTest` did. The table now grows by a quarter and a row counts one and a half times: 92 bytes. A record of more than about
six words still takes more than its encoded form did.

About 1.4 times as many keys now fit. One store was filled to the state limit with records of 1, 6 and 24 numbers, on six heaps from 192 MiB to 3 GiB with the
serial collector. None ran out of memory; the longest insertion took 1.6 s, where it had taken 1.3 s.
