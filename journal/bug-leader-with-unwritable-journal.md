# A leader with an unwritable journal stopped a restarted cluster

**Found by** an independent model tester of storage.

**Symptom.** After a restart of all servers, no node finished starting if the one whose journal could not be written won the election.

**Cause.** A server votes before its journals start, but its clock service started after them, and only the leader establishes the cluster time.

**Fix.** The clock service starts when the node is registered. A transfer of the leadership would not have covered a faulty server inside the clock tree.

**Test.** `NodeFaultTest.majorityRestartsBesideAServerWithAnUnwritableJournal`.
