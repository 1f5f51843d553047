# The check of key origins stalled a correct job

**Found by** a model reviewer of the fix for keys that change one to one, which caused it.

**Symptom.** With merged partitions before `commitArrivalOrder` and `deduplicate`, a stateless stage reached the state limit at 1.37 million keys. 72fef351 passed 4 million.

**Cause.** `KeyOrigins` kept every key in a map and in the task's shared entries, neither of which spills.

**Fix.** Each origin is a value under a key of its own, which spills like any other. That key has a reserved prefix, since it need not belong to the sender's partition, and imports skip it, as `KeySenders` forgets senders at a change of the plan.
Storing only the keys whose hash does not select their origin would miss a second spelling that follows the unchanged one.

**Cost.** One key lookup for each record in such a sender.

**Test.** `KeyOriginLimitTest`.
