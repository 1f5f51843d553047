# The copies of a stored byte

**Problem.** The unfused job took about 1,100 ns an event on three servers, and output as large as input 3,080. The aims were 600 and 1,100, by copying less. **Both were missed, and no copy was removed**, because the copies that can go are a small part.

## Where the time goes

Profiles of `27ac6747` on four cores of an Intel Xeon virtual machine, JDK 17, one run each. The unfused job ran at the peak load for 100 s first. It logs 92 bytes an event, and its nodes receive 323 and write 277.

| ns an event | Unfused | Output as large as input | Could a shared direct buffer remove it? |
|---|---|---|---|
| Stages, state, routing and other work of the tasks | 490 | 690 | No |
| Record codecs | 170 | 130 | No; a compiled chain could reduce them |
| zstd, from about 130 bytes to 60 | | 300 | No |
| Copies into chunks, blocks and entries | 45 | 30 | Partly |
| Sending: checksum 32, copy and kernel 62 | 94 | 95 | The copy, about 10 |
| Receiving: kernel 51, new array 50, copy 23, checksum 13 | 137 | 110 | About 70 |
| Messages, wake-ups and the rest of the main loops | 90 | 200 | No |
| Journals: the copy into sectors 61, calls and scrub | 110 | 240 | No: each 512 bytes end with a trailer |
| Compilers and collector | 80 | 460, still warming up | Partly |

The tasks alone exceed the first aim, and about equal the second. Reference-counted direct buffers in every module would save at most 130 ns of 1,215, at the risk that [transport.md](transport.md) describes.
A copy is not what costs: the first access to memory that is not in the core's cache takes 0.1 to 0.2 ns a byte, and a second pass 0.04. Removing a copy mostly moves that first access to the next step.

## What was tried or estimated

| Change | Result |
|---|---|
| A journal buffer of 1 MiB, 512 or 256 KiB instead of 4 MiB, to keep it cached | 0.25, 0.23 and 0.37 ns a byte against 0.24, with a sixth to a quarter less throughput, in a benchmark of the copy and the direct write |
| Prefetching 16 KiB of that copy's source | 0.23 to 0.37 ns a byte; no gain |
| Arrays that are not zeroed, or recycled | [Measured earlier](main-loop.md): under 1 ns for 94 bytes, or slower |
| One checksum for all copies of a shard | Estimated at 11 ns, since the copy would then take the cache misses. Not built |
| Channel chunks as log entries of their own | Estimated at 26 ns, for twice the entries, which wide stripes pay for. Not built |
| Compressing on another thread | Saves no CPU time. A stored byte costs about 6 ns on three servers, so weaker compression would not either |

## What remains, in order

1. Compile chains, with their codecs and routing: 660 ns of the unfused job are there.
2. Send large checkpoints only to a write quorum, which would save about 100 ns and a third of the disk traffic on three servers. It gives up a copy that is not promised, but [usually exists](sink-blocks.md).
3. Encode channel records by column, so that fewer bytes are logged. Each costs about 4 ns.
