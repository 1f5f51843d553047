# A failover during a migration deleted part of a list

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node was killed after its new task had imported its state. The upgrade exited with 0, and one key had 844 of 1,000 list elements.

**Cause.** The task's next epoch imported again, and the commit of the change interrupted its snapshot. A restore applies such a partial snapshot over the complete one. That is harmless, except that
the conversion had left its last changes pending. The snapshot's first section therefore appended in the middle of one list, which resets it.

**Fix.** A conversion leaves no pending changes, so its snapshot is like that of a restored task. It also keeps each record count under its own key, where it used to depend on the order of the keys.
An epoch check at the commit was rejected: every failover would then prolong the pause of the whole job. The lost elements cannot be recovered, except from a backup.

**Test.** `StateMigrationTest.anInterruptedSecondImportKeepsTheResultOfTheFirst`.
