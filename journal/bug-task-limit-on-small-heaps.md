# A job at the task limit stalled on small heaps after a failure

**Found by** a review of the journal: the limit ignored heap sizes, and no failure at the limit had been tried.

**Symptom.** The word count ran on three servers that shared four cores, and one was killed. Each row is one run, until 20,000 new words were flushed.

| Heap | Tasks | Without a fault | After the kill |
|---|---|---|---|
| 3 GiB | 2,300 | 5.5 s | 15.0 s |
| 512 MiB | 2,300 | 5.3 s | 8.2 s |
| 192 MiB | 2,300 | 8.5 s | Not acknowledged after 45 s |
| 192 MiB | 1,360 | 6.6 s | 9.3 s |

**Cause.** Every node counted for 768 tasks, whatever its heap. The resource that ran out was not traced.

**Fix.** A node counts for one task for each 160 KiB of its state limit, between 64 and 768. Heaps from about 320 MiB keep the full limit. A running job is not affected, but cannot add tasks above it.
Nodes that are down still count, since the survivors ran their tasks in time.

**Test.** `TaskLimitTest.smallHeapsLowerTheLimit`.
