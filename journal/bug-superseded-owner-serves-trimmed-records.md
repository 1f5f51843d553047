# A superseded owner served records after a confirmed `trim`

**Found by.** An independent model tester of the core.

**Symptom.** After a `trim` at the majority, `read --follow` and an HTTP read with `waitMillis` got the deleted records from an isolated server.

**Cause.** The owner confirmed its ownership only before it reported its end or refused a cursor.

**Fix.** It confirms for every read except a follower's at the end, which gets only records whose commit completes after its request.
Confirming only while the node has no contact with the controller would cost nothing, but leaves the time until it notices that.

The confirmation would have widened another race: a short `waitMillis` that expired before a partition's first response gave an empty page
despite stored records. Below 2 s, the first request to each partition now does not wait for records, and the page waits up to 2 s for those responses.

**Cost.** One quorum round trip for a read below the end, with a journal write if the log's marks have changed; simultaneous requests share it.
Followers cannot catch up without a quorum. A `waitMillis` below 2 s takes one more request for each partition, and an empty page may be 50 ms
late, or take 2 s while a partition is unreachable.

**Tests.** `SupersededOwnerTest`, `SinkPagesTest.shortWaitCoversTheFirstResponseOfEachPartition`.
