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

In a compilation log of three servers, the chain, the parser, codecs and the job took about a sixth of C2's time, and the keyed store a ninth. Most of it went into units of 20 to 44 KB for tasks, logs and messages, which inline the same callees many times.
Each row is one run of three servers on three busy cores, at 300,000 events/s, with early compilation. The chain's ratios are from `ChainBenchmark`.

| Options | C2's CPU seconds in about a minute of load | Fleet chain | Plain fleet chain |
|---|---|---|---|
| Default | 45 | 1 | 1 |
| `dontinline` for 25 patterns, such as `handle*`, `send*`, `HashMap::putVal` and the parser's loops | 39 | | |
| `InlineSmallCode=1000` | 36 | 1.00 | |
| Both | | 1.06, 1.02 | 1.02, 1.02 |
| `InlineSmallCode=1000` and `FreqInlineSize=100` | 25 | 1.05 | 1.09 |

None was adopted. The compilers' cost ends after some minutes and a slower chain's does not, and none was timed at the peak load or on 400 servers. `InlineSmallCode=1000` is the one to try on all nodes, and the last row on nodes with one core.

## Result

Three JVMs of each version took turns: the code before these changes, and `372d5e62` without the other commits since. Times are ns for each record that the job reads, without the checkpoint; ratios include it.

| Job | Before | After | Ratio in each JVM |
|---|---|---|---|
| Fleet | 193 | 191 | 0.98, 0.99, 1.00 |
| Plain fleet | 385 | 340 | 0.87, 0.89, 0.89 |
| Balance | 221 | 198 | 0.89, 0.90, 0.91 |
| Product counts | 401 | 350 | 0.88, 0.89, 0.90 |
| Q1, currency conversion | 580 | 357 | 0.61, 0.62, 0.62 |
| Q2, selection | 392 | 256 | 0.64, 0.66, 0.66 |
| Q3, sellers by state | 1,392 | 1,071 | 0.79, 0.80, 0.80 |
| Q5, hot items | 2,003 | 1,686 | 0.85, 0.85, 0.86 |
| Q8, new users | 4,107 | 3,231 | 0.82, 0.83, 0.83 |
| Q11, sessions | 2,301 | 1,830 | 0.77, 0.80, 0.80 |
| Q19, top ten | 1,027 | 812 | 0.78, 0.79, 0.79 |
| Q20, bids with their auction | 2,950 | 2,484 | 0.84, 0.84, 0.85 |

**The fleet job gained nothing, and the plain one's chain still takes 1.8 times as much** instead of 2.0. Neither was timed in a cluster. The Nexmark queries chose the changes, so only the balance and product counts check them
independently. Under G1 the plain fleet job gave 0.87 and 0.90. Without the opened package, the changes to strings gave 0.91 in Q1 and 1.04 in the balance, in one run each.

## What remains, in order

1. Time `InlineSmallCode=1000` at the peak load and on 400 servers.
2. Event-time jobs cost 1 to 3 µs a record, much of it in cache misses. A mark fires each key's timer alone, with no prefetching of its lists.
3. A hopping window updates one accumulator for each overlap. Slices would need a merge function in `WindowAggregate`.
4. Every field of a record is decoded and shuffled, even if no later stage reads it.
5. The plain fleet job converts about 30 words between records and its row for each event, and finds two strings in a cache. Only the job's use of `RowState` removes that.
6. A stage with dead letters encodes and hashes each key twice, which is 7% of the moving sum.
