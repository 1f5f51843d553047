# `flush` and `job upgrade` hung behind one broken link

**Found by.** Two independent model testers.

**Symptom.** With one link between two servers cut, both commands timed out if the client had chosen the end without tasks.

**Cause.** That server kept calling an owner that it could not reach, and the client stayed as long as it reported progress.

**Fix.** A server that suspects a running owner at six polls in a row answers `unavailable`, so the client continues the idempotent operation
elsewhere. This covers all operations, and released clients. Alone, it failed the new test twice. Without other traffic nobody suspected the link, so
a call to an owner that times out now starts probes. And if the leader was the end without tasks, its drain could not reach them and the upgrade was
refused; so such a leader hands over to a server without broken links when a reconfiguration begins.

**Test.** `UnreachableOwnerTest.flushAndUpgradeFinishWhileALinkBetweenServersIsBroken` in `simulation`.

A model developer later saw the hang in 11 of 80 runs of that test with another start-up timing. An operation that only polled its tasks' statuses started no probes. An owner that misses such a poll is now probed too,
unless there are so many owners that relays collect the statuses (`resumeFinishesWhileOnlyStatusRequestsUseABrokenLink`).
