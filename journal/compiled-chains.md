# Compiling a chain, and jobs that nobody had tuned to

**Problem.** The fleet job's chain took 158 ns or more where a hand-merged loop took 90, and the same job with strings and value state took 1.8 times as much.
[efficiency-limit.md](efficiency-limit.md) named a compiler that merges the stages at deploy as the only way past that. **That was a wrong guess:** the prototype gained nothing, and none was built.
The time that could be won was in strings, JSON, and the event-time operators, which several Nexmark queries showed.

**Method.** `ChainBenchmark` ran in one JVM for each variant, and the JVMs took turns on one core, one checkpoint's records at a time. A figure is the median ratio of CPU time, for chain and checkpoint together,
on a busy Intel Xeon with JDK 17. Two figures are two JVMs. The same code differs by up to 4% between JVMs. All variants of the code gave equal output checksums.

## What a compiled chain could gain

| Experiment | What it bounds | Fleet | Plain fleet |
|---|---|---|---|
| A hidden class for each input of each task, whose operator and invocation are constants | The runtime's dependent loads and type checks | 0.99, 0.99 | 1.00, 1.06 |
| The same with `TrustFinalNonStaticFields`, so that the job's states and emitters are constants too | All of them, up to the row | 0.98, 1.02 | 1.03, 0.98 |
| The same with `InlineSmallCode=20000`, `FreqInlineSize=600` and `MaxInlineLevel=40` | Merged stages | 1.08, 0.97 | 1.03, 1.01 |
| No escape analysis at all | What it removes today | 0.98 | 1.02 |
| A young generation of 1 MiB, without its collections' time | The cache misses of allocation | 1.00 | 1.09 |
| 500 keys instead of 20,000 | The cache misses of rows, and the checkpoint | 0.78 | 0.79 |

The calls are already monomorphic, since each operator class has [its own copy](plain-jobs.md) of its callers. C2 keeps any record that escapes on a rare path, as an event does that waits for its plan, or that merges with
null, as an open segment does. Only a compiler that rewrites the job's own bytecode could remove those. Classes for each task would also start cold after each failover.

The fleet job's time divides thus: parsing columns 28%, framing and creating events 26%, finding and loading rows 18%, join and window 17%, the checkpoint 9%. The hand-merged loop
also had no output, no waiting events and no key check, so its 90 ns were never the limit of this job.

## Each change

| Change | Job | Time after, against before | Kept |
|---|---|---|---|
| **JSON members are located by the layout of an earlier line**, strings are scanned once, and UTC times are read as three words | Q2 | 0.65, 0.66 | Yes |
| Strings are copied by `getBytes` and checked by words, after a loop that tests for Latin-1 | Q1; balance | 0.89; 0.95 | Replaced |
| **A string's own array is read**, to check, pack and encode it | Plain fleet | 0.90, 0.90, where the loop gave 0.99 | Yes |
| **Waiting events are sorted as bytes** | Q20 | 0.81, together with the first two rows | Yes |
| A `put` reuses the encoded key and the entry of the `get` before it | Q5; product counts | 0.91, 0.93; 0.95, 0.94 | Yes |
| The interval join keeps bytes too, and longs have a codec class | Q8; plain fleet | 0.87; 1.00 | Yes |
| Loading each row 2 records ahead of its use, or 4 rows at once, instead of the whole batch first | Fleet | 1.26; 1.10 | No. Rows come from memory, and only a tight loop overlaps enough loads |
| Short loops that C2 cannot count, and so does not unroll; a special case for short lengths | Q19 | 0.99, 0.97 | No |

**Strings.** `String.charAt` has one profile for the whole JVM. Once any code has read a string beyond Latin-1, as the compilation log showed for the plain job, a loop over 50 characters takes 70 ns instead of 2.
A loop over `codePointAt` stayed at 3 ns in a small test, but not in a job: deep in a chain it is not inlined, which made Q20 11% slower, and a rare other string leaves a call in it.
No public method tells in constant time whether a string is compact. Nodes therefore open `java.lang`, which job code could already reach through `Unsafe`. Any other JVM takes a portable path.

**JSON.** A time or a URL contains colons, so the split at separators cut it short and scanned it again. The fleet workload has neither, and gives each line its own member order, which real producers rarely do.
Such lines still take the split, and only about 1% of them try a layout first.

## The compilers

COMPILERS

## Result

RESULT

## What remains, in order

1. Event-time jobs cost 2 to 4 µs a record, mostly in cache misses. A mark fires each key's timer alone, with no prefetching of its lists.
2. A hopping window updates one accumulator for each overlap. Slices would need a merge function in `WindowAggregate`.
3. Every field of a record is decoded and shuffled, even if no later stage reads it.
4. The plain fleet job converts about 30 words between records and its row for each event, and finds two strings in a cache. Only the job's use of `RowState` removes that.
5. A stage with dead letters encodes and hashes each key twice, which is 7% of the moving sum.
