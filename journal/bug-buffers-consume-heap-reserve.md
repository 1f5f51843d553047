# Leaked buffers consumed the heap's reserve

**Found by** a model developer who audited `FatalJobCodeTest` for dependence on the core count.

**Symptom.** A job that leaked a `ByteBuffer` of 128 KiB for each record ended a node of 160 MiB in both runs. With 8,000 bytes on four cores, 5 of 31 recoveries began at 150 MiB instead of 148; the node halts above 152. More cores were not tried.

**Cause.** Tasks wait for a recovery after each step of up to 64 records, and before a large array in job code. `ByteBuffer.allocate` creates its array in the JDK, so every running task finished its step from the reserve.

**Fix.** Job code also waits before it allocates a buffer of 4 KiB or more.

**Not fixed.** Other JDK methods, such as `String.repeat`, have no such check. By the same mechanism, a node still halts if one step of all running tasks retains more through them than the reserve holds.

**Cost.** One comparison for each `ByteBuffer.allocate` in job code.

**Test.** `FatalJobCodeTest.leakOfLargeBuffersSuspendsOnlyItsJob`.
