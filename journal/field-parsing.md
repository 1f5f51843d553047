# Parsing delimited lines

Validating and converting 11 fields of an 80-byte line is the largest single cost of the fleet job. The aim was about 40 ns
in plain Java 17; a line at a time reached about 70, and [a column at a time](#a-column-at-a-time) 36,
but only with AVX-512. [Reading from right to left](#from-right-to-left) removed that dependence. Figures are ns per line for the `parse` stage alone: 8,000 lines in L2, all
variants interleaved in one JVM in separate class loaders, median of 700 rounds, JDK 17, a 3 GHz EPYC. JDK 25 was within 5%
on a quiet machine. A busy sibling hyperthread multiplies every figure by about 1.5.

## A line at a time

| Option | ns | Why |
|---|---|---|
| Byte loops | 195 | A loop exit to predict in every field |
| A cursor object that converts 8 bytes at a time (SWAR) | 88 | Each field's position depends on the previous field |
| First a 128-bit bitmap of all delimiters, then independent fields | 81 | No dependency chain, but about 1,400 instructions; no faster than the cursor on a busy core |
| A cursor per line, with shorter chains and 32-bit conversion of short numbers | 79 | It escapes to the heap through its fallback method |
| The same with static fallbacks (commit 4ed0589) | 87 | Exceeds the JIT compiler's 8,000-byte inlining budget, so even `new Event` stays a call |
| A declared `LineFormat`, composed into one method handle | 75 | Its own compilation unit with all limits constant; the budget is left for the next stages |
| **The same, leaving at the first mismatch instead of passing it on** | 7% less | Without the merges, array lengths are not reloaded in every field |
| Special cases for one-digit fields, and the delimiter taken from the loaded word | 3-7% less again | Not kept: three more paths to test |
| A cache of line shapes (positions of non-digits) with precomputed offsets | 19-26% less than the first `LineFormat` | A prototype specialised by hand, so an upper bound. Not kept: identifiers that mix letters and digits would thrash it |

The last three rows were measured on a loaded machine, so only their ratios are given.

The wrong guess was that latency is the limit. Removing the chain gained little, and the disassembly showed why: about 65
instructions per field, of which the conversion is 12. The rest is bounds checks, 64-bit constants loaded again for each
use, and spills. Substantially fewer would take the Vector API, which was not tried here: it is an incubator module that
every node and every user's test would have to enable.

## A column at a time

The JIT compiler vectorizes plain loops over `long[]`. The reader therefore parses one field of up to 1,024 lines before the
next: a scalar loop loads a word from each line, and classification, validation and conversion are vector loops. Each line
refers to its batch, so `parseLine` and the jobs did not change. The figures are tenth percentiles, to exclude busy siblings.

| Option | AVX-512 | `-XX:UseAVX=2` | No vectorization | C1 only |
|---|---|---|---|---|
| The method handle above | 63 | 62 | 63 | 348 |
| A scalar loop for each field (prototype) | 63 | 69 | 72 | 152 |
| Vector loops, first version | 65 | | | |
| Scalar search and alignment, vector conversion | 43 | 63 | 85 | 254 |
| Vector loops of at most three multiplications, equally aligned arrays, 512 lines | 36 | 82 | 103 | 223 |

- The first version gained nothing because two loops were not vectorized. They had five and six multiplications; loops with
  three are. Arrays that are aligned alike made a small loop 1.3 to 1.7 times faster.
- The choice is a trade-off. Without AVX-512 a 64-bit vector multiplication is emulated, and parsing is slower than before:
  the whole operator chain took 221 ns instead of 188. We assumed that this is rare, but some of our own benchmark
  machines lack AVX-512. The next section corrects this.
- Lines whose last field needs the scalar parser take 55 ns instead of 188, since only that field is parsed again. Any number of
  fraction digits up to seven now stays on the fast path.
- Text that has no batch takes the byte loops. Keeping the method handle for it would have been a third parser.
- A special case for one-digit fields gained nothing.

**Wrong guess:** that 27 ns here would be 27 ns in the chain. It was 4 at first. The old parser read its input slowly enough for
the hardware prefetcher to hide the cache misses; now they are a phase of their own. [keyed-state.md](keyed-state.md#second-pass)
has the steps that recovered the gain.

## From right to left

The obvious repair was to choose the parser by processor, which means two fast parsers. Instead we removed the multiplications.
Most of them moved a number's digits to the end of the word. If a line is read backwards, with big-endian loads, the units
digit is always the lowest byte, and a long number's second word has a constant weight. Conversion and run lengths take shifts
and additions. Only fractions need a variable shift, in a scalar loop.

The machine was busier than above. Each row adds to the previous one; batches have about 770 lines.

| Option | AVX-512 | `-XX:UseAVX=2` |
|---|---|---|
| Left to right | 37 | 86 |
| Right to left | 44 | 55 |
| Shorter loops for identifiers and fractions, so that all are vectorized | 42 | 52 |
| The same with batches of 256 or 160 lines, to stay in the first-level cache (not kept) | 46, 52 | 54, 59 |
| **Cursors rest on delimiters, and two arrays are swapped instead of copied** | 39 | 48 |

The whole operator chain went from 221 to 179 ns with AVX2, and from 169 to 173 with AVX-512. We accepted that 4 ns. Decimals
without a point now stay on the fast path, and those with seven integer digits leave it. The scalar loads are 29% of what remains,
and walking the length prefixes 9%. ARM was not measured.

A property test compares both paths with regular expressions and `BigDecimal` on random formats, half of the lines mutated. It
was also run with 6,000 formats on JDK 17 and 25, long enough for the loops to be compiled.

[record-path.md](record-path.md) continues this entry with the common suffixes of fields.
