# Abandoned requests stayed in the heap of an owner without a quorum

**Found by** an independent model tester of recent fixes, in a heap histogram.

**Symptom.** With 64 retrying readers of 16 partitions, the last server's heap grew from 31 to 50 MB in 95 s.

**Cause.** Each request waited for a [confirmation of ownership](bug-superseded-owner-lists-producers.md), which never fails, and each retry added one.

**Fix.** Once a task's confirmations have made no progress for 10 s, `LogBridge` refuses further queries with a transient error. The waiting ones do not expire, so a slow quorum still answers.
Reads, offset and producer queries, bookmarks and repeated HTTP bodies use this path. `flush`, `state` and backups do not.

**Cost.** After such an outage, a refused request waits for its client's next retry.

**Test.** `SupersededOwnerTest.retainsNoFurtherRetriesWithoutAQuorum`.
