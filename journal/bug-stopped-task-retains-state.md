# A heap recovery did not free some tasks' state and operators

**Found by** the author of [another fix](bug-spilling-taken-for-disk-fault.md), in its reproduction.

**Symptom.** Stopping an event-time job with 68 MiB of state freed 28 MiB. The heap filled again, and tasks were suspended "where this job held 0 MiB".

**Cause.** The host refers to a stopped task until its assignment changes. The cancelled gauges of lists and record counts, and the input queue's listener for `KeySenders`, still referred to its store and chain.

**Fix.** Both references are cleared when the task stops.

**Test.** `JobEvictionTest.evictionFreesTheStateAndOperatorsOfAShuffledStage` fails without either change.
