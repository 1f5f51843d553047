# Followers read under a lease

**Problem.** On 400 machines, `billing` had a p99 of 1.3 to 1.6 s with commits of 160 ms. A follower that was one checkpoint behind, or whose request met a commit in flight, had to wait until the
owner had [confirmed its ownership](bug-superseded-owner-serves-trimmed-records.md). On a wide stripe that is the next commit, up to a tick later.

Committed records never change, so the confirmation only keeps a superseded owner from returning what its successor has trimmed.

| Option | Assessment |
|---|---|
| Poll the stripe for each read | It was the largest kind of frame |
| Drop the guarantee | `trim` is how users delete personal data |
| **A lease of 1 s from each durable checkpoint's start; a new owner confirms no trim for 1.5 s** | Chosen. It moves the wait from every read to a trim just after a takeover |

A monotonic clock that runs a third slower, or a suspended virtual machine, lets an owner return trimmed records for up to 1 s of its own time. It can never return uncommitted ones, and a reader that asks for the
present end still waits for a confirmation.

**Result.** With this and [more spare members](stripe-spares.md), the p99 was 1.0 s on other machines. Its own gain was not isolated.

**Tests.** `SupersededOwnerTest`; without the successor's wait, `returnsNoRecordsUnderItsLeaseOnceATrimIsConfirmed` fails.
