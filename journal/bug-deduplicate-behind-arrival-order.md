# `deduplicate` was accepted behind an order of arrival

**Found by** an independent model tester of inputs.

**Symptom.** With keys spelled `7` and `007`, or `t7` and `T7`, `commitArrivalOrder` followed by `deduplicate` dropped 25 to 40% of new records.

**Cause.** The checker took `commitArrivalOrder` and the reductions for order-preserving if the key kept its name. Neither its schema nor, without fusion, its value was checked.

**Fix.** Such a stage preserves the source order only with an equal key schema. If its order reaches a `deduplicate`, each record's origin is checked too. Other unfused jobs are not checked, because their results are right.

**Cost.** The first form of the check [suspended correct jobs](bug-respelled-key-suspends-job.md).

**Test.** `FusionTest.deduplicateBehindAnArrivalOrderOfAnotherKeySchemaIsRejected` and `aChangedKeyFailsInAnArrivalOrderBeforeDeduplicate`.
