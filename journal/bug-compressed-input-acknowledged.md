# lzma, zlib and some UTF-16 input was acknowledged as lines

**Found by.** An independent model tester of the clients.

**Symptom.** `send` exited with 0 and HTTP answered 200 for garbage records.

**Cause.** The signatures lacked those formats, and UTF-16 without a mark had to start with three printable Latin-1 characters.

**Fix.** The list has these and four more formats, and wider rules for UTF-16. zlib's two-byte header also starts text such as `x^2`, so it counts
only on a line that is not UTF-8. A compression library's detection was not tried: it would add a dependency to every client and would not cover
UTF-16.

**Test.** `LineSplitterTest.refusesZlibAndLzmaButNotSimilarText` and `refusesUtf16ThatDoesNotStartWithThreeLetters`.
