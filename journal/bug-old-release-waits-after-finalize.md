# A node of an older release waited for ever after `cluster finalize`

**Found by** `RollingUpgradeTest`, a slow test that `mvn verify` does not run.

**Symptom.** The node logged ten warnings a second, and neither joined nor exited.

**Cause.** It was meant to exit on reading the metadata's feature level. The metadata arrives in frames of that level, which it dropped as malformed.

**Fix.** A node exits when another node sends it a frame above its own level. 72fef351 itself still waits and warns; it stores nothing meanwhile.

Adding level 3 showed two related mistakes, which one level had hidden:

- A new cluster started at the base level, so it would have lacked every fix that needs level 3 until someone finalized it. The first Raft entry now sets
  the founder's level. The test is an empty log, not an empty replica: after a full restart, a leader may have applied nothing yet.
- The level that a process writes was static. An emptied server can found a cluster, restart within its process and join the old one, whose
  upgrade may not be finalized. The level now comes from each node's metadata, which also lets the simulation run clusters of either level.

**Tests.** `RollingUpgradeTest`, `FeatureLevelTest`.
