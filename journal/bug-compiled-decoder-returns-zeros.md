# The compiled decoder of the four-bit code returned zeros

**Found by.** `ClientFaultTest` with 400 seeds instead of 40. From about the 60th on, every seed failed, with `key\0\0` in place of `key11`.

**Wrong guesses.** A fault of the producer protocol, which was being rewritten; main failed too. Then the unaligned stores of `decodePairs`.

**Cause.** On OpenJDK 17.0.15, once C2 has inlined `listPairs` into `decode`, entry 0 of the table is zero. The failure disappears with
`-XX:TieredStopAtLevel=1`, with `dontinline` for that method, and on JDK 25. The method read its values from an `Arrays.copyOf` of another
copy, so we suspect that the first load is taken from the new array's zeroed memory. We did not find the compiler's bug itself.

| Block size | First wrong result, in a loop that only decodes |
|---|---|
| 16 to 1,200 bytes | After 20,000 to 40,000 calls |
| 4,000 to 9,000 bytes | After about 4,500 calls |
| 20,000 to 260,000 bytes | None in 8,000 to 135,000 calls |

Only decoding was wrong, so stored blocks are intact. Nothing detected it, since checksums cover the compressed form.

**Fix.** The table is built from the header in place.

**Test.** `NibbleCodeTest.decodesSmallBlocksAlikeAfterCompilation`.
