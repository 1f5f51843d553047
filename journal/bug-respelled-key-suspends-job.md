# A key that changes one to one suspended a correct job

**Found by** a model reviewer of the fix for `deduplicate` behind an order of arrival, which caused it.

**Symptom.** An unfused job changed `T1` to `t1` before `commitArrivalOrder` and `deduplicate`. It was right on 72fef351, and was suspended after the upgrade of gtflow.

**Cause.** The sender required each key to select the partition that its record came from. Order is lost only if one key comes from two partitions, which no sender can see.

**Fix.** The receiver stores each key's sender, and a record from another one is an exception (`KeySenders`). Records are checked before they enter a backlog, which has no senders.

**Cost.** One small value for each key of such a stage. Until `cluster finalize` it is only in memory, so two spellings that never meet within one epoch pass.
Where explicit partition counts merge the source's partitions first, one sender has several origins, and stores that of each key too (`KeyOrigins`); a sender without checkpoints keeps them only in memory.

**Test.** `FusionTest.aKeyThatChangesOneToOnePassesAnUnfusedArrivalOrder` and `twoSpellingsFailBehindMergedPartitions`, `UnfinalizedJobTest.onlyASecondSpellingOfAKeySuspendsTheJob` and `EarlierReleaseJobTest.mixedVersionsCarryNoRecordPastTheCheckOfItsSender`.
