# A growing broadcast table ended the nodes

**Found by** an independent model tester of event time.

**Symptom.** Nodes of 512 MiB exited after 100,000 to 175,000 rows, before the state limit paused them.

**Cause.** Each task's decoded rows and their maps were not counted, and each snapshot wrote the table into one section.

**Fix.** The index holds views of the stored rows, and is counted. A lookup decodes its row. Snapshots are sliced, and new rows count as uncommitted changes.

**Test.** `EventTimeStateTest.countsABroadcastTableAndSnapshotsItInSlices`.
