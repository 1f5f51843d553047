# Slow HTTP readers filled the heap

**Found by.** An independent model tester of inputs and limits.

**Symptom.** 250 readers that each downloaded 3.6 MB of JSON at 1 MB/s ended a node.

**Cause.** A page reserved memory only if its encoded records exceeded 192 KiB, although JSON can be 25 times as large.

**Fix.** Every page with records reserves 256 KiB before it is rendered, and 8 MiB if that does not suffice, where it ends. A page that must wait
drops its records, and fetches them again. The first 256 KiB of a page of medium size are rendered twice.

**Test.** `HttpMemoryTest.pageWaitsForMemoryAndEndsByTheSizeOfItsJson`.
