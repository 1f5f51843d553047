# A paused reader skipped records of a sink that was removed and added again

**Found by** an independent model tester of the connectors.

**Symptom.** `postgresql-sink` had 200 of 300 rows without an error.

**Cause.** The reader kept its index into the removed sink's list of generations. Producers did the same.

**Fix.** A reader or producer fails if its endpoint's first generation has changed, as it does when it sees the removal.

**Test.** `ReaddedSourceTest.clientsThatMissTheRemovalFail`.
