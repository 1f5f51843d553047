# One client's broken link emptied a node of all jobs

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `read --follow` with the read token could not connect to one node. Every job's tasks left that node for 10 minutes.

**Cause.** A client's report named only the node.

**Fix.** The server that receives the report adds the jobs whose routes that client has requested, and `ClientLinkTable` excludes the node for those jobs only. The client's
message is unchanged. Its own job's tasks must still move, or it would never progress. Before `cluster finalize`, or if the server knows no job of an older client, all tasks move as before.
Tokens are not limited to a job, so a hostile client can still name every job.

**Test.** `NodeFaultTest.clientThatCannotReachANodeMovesOnlyTheTasksOfItsJob`.
