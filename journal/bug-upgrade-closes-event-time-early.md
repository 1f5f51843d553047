# An upgrade of the producers closed windows early

**Found by** an independent model tester of event time.

**Symptom.** Replacing or adding a gateway gave an invoice of 100 instead of 500, and then a suspended task.

**Cause.** A partition without a producer had sent the mark infinity. After the upgrade it had to lower that mark, and nothing ordered this before the marks of other partitions.

**Fix.** Each epoch of a sender begins with a tag of its deployment, and a receiver counts only marks of its own deployment (`SenderMarks`). Discarding the stored marks at an upgrade would not suffice, because `--allow-mixed-versions` leaves old marks in channels.
A tag is a mark below all event times, and is stored as an entry that earlier releases delete, so no format changes. It costs one record for each link and epoch.

A reviewing model tester found that windows then stayed open after an upgrade in a mixed cluster, since an earlier release sends no tag. Until `cluster finalize`, every newly received mark therefore counts, and only the stored ones need the tag.

**Test.** `EventTimeProgressTest.anUpgradeThatReplacesAProducerCompletesNothing` and `SenderMarksTest`.
