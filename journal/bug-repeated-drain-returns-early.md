# A repeated drain succeeded while the node's tasks were still restoring

**Found by** a model developer, when another start-up timing made `BlockedDrainTest` fail for 4 of 20 seeds.

**Symptom.** `cluster drain` succeeded although a moved task could not be restored. A second command after a timeout did so too.

**Cause.** The operation waited for the tasks that the node owned at its start. For a repeat, those had been reassigned already.

**Fix.** If the node is already draining, the operation waits for all tasks. The cost: an unrelated restore also delays such a repeat.

**Test.** `BlockedDrainTest`.
