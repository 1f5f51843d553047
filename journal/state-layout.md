# State of plainly written jobs

The fleet job with `String` fields and records in value and map state took 4.6 to 4.8 times the CPU of the example, and wrote 45 disk bytes
for each event instead of 13. Each `get` decoded and each `set` encoded into a new array, behind two cache misses. A map entry was four objects,
so 19 million of them made collections outlast the failure timeout.

`ChainBenchmark`, in the tests of `bench`, times one task with 20,000 keys, without network or log. It prints a checksum of the output, which
was equal for all versions. The host was an AMD EPYC with JDK 17.

## Result

Medians of three alternating runs on an idle host, in ns for each record, without the cache of decoded values. Parsing the last five
jobs' input takes about 110 ns of their chain.

| Job | Chain | Checkpoint | Collector | Checkpoint bytes | State, MiB |
|---|---|---|---|---|---|
| Fleet example | 174 to 180 | 17 to 17 | 19 to 11 | 2.8 to 2.8 | 13 to 10 |
| Plain fleet | 1,591 to 528 | 47 to 17 | 132 to 13 | 11.7 to 2.8 | 9 to 10 |
| Balance | 474 to 244 | 35 to 11 | 41 to 6 | 6.1 to 2.7 | 2.5 to 3.4 |
| Sessions | 475 to 231 | 48 to 18 | 40 to 8 | 7.5 to 4.2 | 6 to 6 |
| Top purchases | 627 to 501 | 8 to 8 | 33 to 23 | 1.9 to 1.9 | 4 to 4 |
| Product counts | 1,453 to 512 | 391 to 73 | 607 to 18 | 11.2 to 11.2 | 73 to 10 |
| Moving sum | 1,268 to 537 | 157 to 59 | 242 to 26 | 25 to 25 | 37 to 13 |

On three servers, the plain fleet job went from 0.48-0.56 to 1.15-1.20 million events per CPU-second. The example ran at 2.19-2.56
before and 2.35-2.45 after; a loss of up to 5% is within that noise.

## Values

| Option | Result |
|---|---|
| Keep decoded objects, and encode at the checkpoint | Not built: each field that is an object costs a cache miss, and every `set` leaves garbage in the old generation |
| Rows with strings as references beside them | Not built: a string from the event is never the stored object, so comparing them misses the cache twice |
| **Words of the key's row, converted by a generated class** | Prefetching, rollback and differences by field already existed for rows. Texts take two words, or a mark if they equal the key |

A value that does not fit stays in the old column, which also holds what earlier releases wrote. So the format version is unchanged, and keys
migrate at their next `set`. The price is 8 bytes for each field and key, also for keys without that value.

## Each change

These ran side by side on a busy host, most pairs on one core so that they met the same disturbances. Levels differ between rows.

| Change | Job | ns | Kept |
|---|---|---|---|
| ASCII strings encoded without an array | Plain fleet; balance | 2,938 to 2,840; 816 to 780 | Yes |
| Packed maps, with prefetching | Product counts | 2,038 to 778 | Yes |
| Packed lists, with prefetching and the sum in the row | Moving sum | 2,094 to 797 | Yes |
| Rows instead of encoded values that are overwritten in place and prefetched | Sessions | 528 to 227, and the checkpoint 60 to 19 | Yes |
| Copy a row at its first use after each checkpoint, to halve the memory | Fleet example | 11 more, and 6 more in the checkpoint | Only above 16 MiB of rows |
| String keys packed without encoding, with the copies kept | Sessions | 382 to 351 | Yes |
| A cache of 256 short strings in each state decoder | Sessions; top purchases | 351 to 331; 586 to 540 | Yes |
| An ASCII check by words before `new String` | Parsing | 125 to 123 | No |
| Values last in the row, prefetched only while used | Fleet example | 242 to 246 and 213 to 184 | Yes |
| No inlining of the new rare paths | Fleet example | 174 to 160; 159 before all changes | Yes |
| A cache of decoded values for hot keys | Top purchases, with 500 and 20,000 keys | 530 to 283; 899 to 920 | Yes |

**Wrong guess:** that inlining `get` and `set` would matter, by removing the records' allocation. Forbidding it changed sessions from 227 to 222 ns
and the plain fleet job from 877 to 921, and it returns the example to its earlier speed.

Moving the values within the row without moving their columns broke restores, because differences follow the column order. The testkit's
random restarts found that at once.

## What remains

In a profile of the plain fleet job's chain, a third was its map lookup for every event: loading the bucket, and decoding a plan with two
strings. Record codecs were left as method handles, since under 3% of that profile was in the handles themselves. Top purchases with many keys
still decodes five records with ten strings at each `get`; only a lazily decoded list would avoid that.

## Collector pauses

A map is now one array for up to 32 entries, and grows by linear hashing. On three servers with 3 GiB heaps, 21 million entries and then a minute of
updates caused no failover, and the longest pause was 0.44 s. Filling one store to the state limit gave these longest pauses, in single runs on a busy host:

| Heap, collector | Small map entries | 16-byte values | Records |
|---|---|---|---|
| 1 GiB, serial, before | 1.2 s (3 million) | 0.4 s (3.5 million) | 0.5 s (3.6 million) |
| 1 GiB, serial | 0.6 s (15 million) | 0.4 s (4 million) | 0.3 s (2.9 million) |
| 8 GiB, serial, before | 14.6 s (26 million) | 0.7 s (29 million) | 0.9 s (30 million) |
| 8 GiB, serial | 3.3 s (126 million) | 1.0 s (33 million) | 0.4 s (24 million) |
| 8 GiB, G1 | 0.3 s | 0.2 s | 0.4 s |
| 8 GiB, ZGC | 0.03 s | 0.1 s | 0.1 s |

With G1 the fleet example was 3 to 8% less efficient in six runs, and each node had 290 MiB more resident memory. ZGC took up to 1.9 times as long
as G1 to fill the store. So heaps above 4 GiB use G1, and smaller ones keep the serial collector. State outside the heap was not built: it needs an
allocator and compaction of its own, and G1 already keeps pauses short.
