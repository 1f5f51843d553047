# Spilled keys restore slowly (open)

**Found by** an independent model reviewer of the spilling of keys; see also [its effect on `status`](bug-status-ignores-spilled-keys.md).

**Symptom.** A failover of 300,000 keys with the limits of a 16 MiB heap takes 71 s of simulated time, if each read of the spill file takes 0.2 ms.

**Cause.** The checkpoint log has the keys in no order of hashes. A restore reads a page to look up each key that is not in memory, and another to spill it, since a batch has few keys for each page.

**Failed attempt.** A bit set of the spilled hashes, of 512 KiB, skipped the lookup of most new keys. One run each:

| | Reads for lookups | Reads to spill | Failover |
|---|---|---|---|
| Present code | 456,168 | 167,455 | 71.2 s |
| With the bit set | 57,449 | 196,123 | 26.7 s |

It was not kept. The test would pass, but at that rate the bug returns at about 340,000 keys, and the set takes heap in each task that is already short of it.
A fix must sort the replayed updates by hash on disk, and merge them into the pages in sequence.

**Test.** `SpilledStateTest.inputContinuesAfterAFailoverOfManySpilledKeys` is expected to fail.
