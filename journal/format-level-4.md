# Format level 4 by a full stop

The state store, the producer protocol and the message path are all replaced in one release. A rolling upgrade would keep the old ones running beside the new, and the
previous level had already spread branches over 47 files that the random simulation never drew. So this release is installed with all nodes stopped.

- **The wire version rises to 5,** and no older process connects. The refusal is framed with the *peer's* version: an old client drops a frame of another version
  before it reads the reason, and would print only "wire versions 5 and 4 are incompatible".
- **The first Raft term raises the level.** `BeginTerm` already carried one, which only the first term of a cluster applied. Earlier releases wrote their current
  level there, so replaying their logs gives the same result. Writers use at least `FormatLevel.MIN_RUNNING`, even while the stored level is still being replayed.
  `cluster finalize` stays for later releases; `RollingUpgradeTest` exercises it with a patched level 5.
- **A server that starts too early waits.** Old witnesses cannot answer, so after 12 s it would have taken them for dead, written a new start token, and campaigned.
  With an empty disk, two such servers would have founded a second cluster. A handshake that fails on an older version is now evidence that the old cluster runs.
  A new majority still starts beside an old minority, since progress must not depend on every machine. A new minority that cannot reach any old node has no evidence, and does write its token.
- **Branches that only replay level-2 metadata stay** (`Metadata`), because a stored command must have the outcome that it had.
- The descriptions of levels 2 and 3 keep only stored types. Messages may change freely within level 4 until it is released.

`FullStopUpgradeTest` passed against the real 9acb93c8: eight kills of all nodes, just after a task had started or with requests in flight, and a server whose files
were byte for byte unchanged after it had run the new release beside an old majority.

Tests that ran a cluster at level 2 were deleted with that mode: `FeatureLevelTest`, `BlockedDrainTest` (a drain that waits for memory, since state could not spill),
and single cases in `SharedMachineTest`, `NodeFaultTest`, `RecordedStateSizeTest`, `RestoredRetentionTest`, `EarlierReleaseJobTest` and `EventTimeUpgradeTest`.
