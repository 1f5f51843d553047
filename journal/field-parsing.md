# Parsing delimited lines

Validating and converting 11 fields of an 80-byte line is the largest single cost of the fleet job. The aim was about 40 ns
in plain Java 17; the result is about 70. Figures are ns per line for the `parse` stage alone: 8,000 lines in L2, all
variants interleaved in one JVM in separate class loaders, median of 700 rounds, JDK 17, a 3 GHz EPYC. JDK 25 was within 5%
on a quiet machine. A busy sibling hyperthread multiplies every figure by about 1.5.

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

A field in an unusual form (spaces around it, another number of fraction digits) makes the reader go through that line
field by field, with byte loops only for the unusual fields. A property test compares both paths with regular
expressions and `BigDecimal` on 150,000 lines of random formats, half of them mutated.
