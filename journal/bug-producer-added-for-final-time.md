# A producer could be added for a time that was already final

**Found by** a model survey of the limits that the manual stated.

**Symptom.** The upgrade succeeded, and the producer's records then suspended the stage that got them. The time could become complete while the command ran, so the operator could not rule it out.

**Cause.** Nothing compared the start time with the final time, which only the tasks know.

**Fix.** Partition 0 of each event-time stage stores the names of its upstream producers. While an upgrade imports, it fails if a new name starts before the final time, which abandons the upgrade. Marks of the old deployment no longer count by then, so there is no race. A reproduction that used such an upgrade to get a late broadcast row now expects the refusal.

**Test.** `EventTimeProgressTest.refusesAProducerWhoseStartTimeIsComplete`.
