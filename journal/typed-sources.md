# Typed sources

JSON could not be keyed, so its order was lost, and a quoted CSV key suspended the job because the producer and the job disagreed
about it. The aim was the fleet job on JSON, with members in any order, at no more than 1.6 times the cluster CPU of release 1b45a35 on CSV.

## One parser for producers and tasks

A producer has no job classes, so the record is stored as plain data (`SourceFormat`), and one parser serves both sides. That also lets
`send` name invalid lines by number. Counting dead letters in acknowledgments was the alternative: it would include exceptions of the record's constructor,
but needs a checkpointed count for each producer, and gives no line numbers.

CSV rows of different files interleave in a partition, and a header kept as state would have to reach every partition. Each row instead carries
its column order in a prefix. Reordering the columns in the producer was rejected, because dead letters would not show what was sent.

## Libraries

Figures are ns for a line of 11 fields (188 bytes of JSON, each line in its own random order; 83 of CSV). All variants ran interleaved in one JDK 17 JVM
on a busy AMD EPYC, and include 14 to 20 ns for the harness. Separate runs of one variant differed by up to 60%, so only these interleaved ones can be compared.

| Parser | Tenth percentile | Median | Duplicate member | `1.5` as a long | 2^64 + 1 as a long | Bytes C0 AF |
|---|---|---|---|---|---|---|
| Jackson 2.23 streaming, a parser for each line | 927 | 1,400 | Last wins | 1 | Error | Error |
| DSL-JSON 2.0.2, `JsonReader` with name hashes | 558 | 743 | Last wins | Error | 1 | `/` |
| fastjson2 2.0.57, `parseObject` | 456 | 621 | Last wins | 1 | Error | U+FFFD |
| Ours, into `String` and `double` like those | 279 | 396 | Error | Error | Error | Error |
| FastCSV 3.6.0, then `parseLong` and `parseDouble` | 436 | 688 | | | | |
| Ours for CSV, into `Text` and fixed-point numbers | 236 | 338 | | | | |
| `LineFormat`, which has no quoting and builds no record | 55 | 75 | | | | |

The libraries had their default settings. Each JSON library alone exceeded the budget of about 250 ns and changed some value silently, and the API module would have
lost its freedom from dependencies. So the parser is ours, and `JsonDifferentialTest` compares it with Jackson; 2 million generated lines agreed.

## Making it fast

| Step | Tenth percentile | Median | Cluster ns for each event, one run |
|---|---|---|---|
| Recursive descent into boxed values (663ca8b7); still the fallback | 855 | 1,193 | 1,758, on a slower VM |
| Locate all members with `String.indexOf`, then convert in declaration order (8d11db40) | 329 | 476 | 1,041; 1,231 on that VM |
| A bitmap of commas and colons for the whole batch (790d0974) | 261 | 371 | 721 |
| Compare the separator as part of the name (515881cc) | 241 | 332 | |
| Unsigned integers first; prefetch before counting a batch's records (b3cb7434) | 234 | 323 | 791 and 814 |

The release took 341 beside the third row, and 365 and 409 beside the last. So the last two steps are lost in the VM's noise, and the ratio stayed at 2.0 to 2.2.
Counting records had been 4.6% of a profile. Not mapping an `Optional` with the identity saved another 17 ns in the harness.

What did not work:

- Finding each colon and comma with word arithmetic was no faster than `String.indexOf`.
- **Wrong guess:** that mispredictions were the limit. Lines in a fixed order, or without an optional member, were no faster. As with
  [delimited lines](field-parsing.md), the number of instructions appears to be.
- **Wrong guess:** that stores to addresses known late serialized the members. Appending to a list and scattering afterwards was 13 to 17% slower.
- A scalar bitmap loop was 15 to 25 ns slower than the vectorized one. Splitting the latter into two loops changed nothing.

A profile of the third row had 21% in locating members, 18% in converting them and 12% in the network loop. Converting a column at a time
was estimated to save a tenth of the total, which would not have reached the aim, and was not built.

## Parsing in the producer

A producer already spends 110 ns on finding a line's key. For 370 ns it can parse the whole line and send 53 bytes instead of 198.
Invalid lines travel unchanged, and the task finds their reason. `@Range` and `@Identifier` exist so that the producer recognizes all that the fleet job rejects.

Three alternating runs on one 8-core VM, with `bench --warmup 60 --duration 15` and exact output, in ns for each event:

| | Cluster | With producers and readers |
|---|---|---|
| 8c835370, `--format json` | 454, 493, 421 | 1,207, 1,331, 1,118 |
| 1b45a35, CSV | 398, 443, 410 | 651, 694, 665 |

That is 1.03 to 1.14 times the release, so the aim is met for the cluster. The work has mostly moved: parsing in the tasks took 1,278 and 1,316 ns in all.
HTTP input and `archive=true` still take that path. Flink was not run beside these.

It is an option, because running producers and the checksums of repeats then depend on the record, which no upgrade can change. An input line that begins like an encoding
would have bypassed the limits and reached a partition that does not own its key, so producers and the HTTP relay escape it.

## Files as users save them

Of 118 generated variants of a CSV and a JSON file, one was misread: a space after each comma became part of the text, as RFC 4180 says. Spaces beside the
header's delimiters now mark them as padding. Blank rows were dead letters and are now dropped, but only in the task: an HTTP client counts them in its sequence.
