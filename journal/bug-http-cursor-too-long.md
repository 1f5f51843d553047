# HTTP refused a cursor that it had returned

**Found by.** An independent model tester of the clients.

**Symptom.** With 4,601 partitions in two generations, the cursor exceeded the request line of 64 KiB, and got 400.

**Cause.** A cursor has a position for each partition of every generation.

**Fix.** The line may have 1 MiB, which covers the limit of 32,768 tasks. Its buffers now count against the memory for connections. Dropping finished
generations from the cursor was rejected: their positions detect restored disks, and `trim` needs them.

**Test.** `HttpServerTest.acceptsTheCursorOfTheLargestSinkOnConsecutiveConnections`.
