# One client's broken link emptied a node of all jobs

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `read --follow` with the read token could not connect to one node. Every job's tasks left that node for 10 minutes.

**Cause.** A client's report named only the node.

**Fix.** The server that receives the report adds the jobs whose routes that client has requested, and `ClientLinkTable` excludes the node for those jobs only. The client's
message is unchanged. Its own job's tasks must still move, or it would never progress. Before `cluster finalize`, or if the server knows no job of an older client, all tasks move as before.
Tokens are not limited to a job, so a hostile client can still name every job.

**Test.** `NodeFaultTest.clientThatCannotReachANodeMovesOnlyTheTasksOfItsJob`.

## One of many clients

**Symptom.** On real machines that lost 4% of their packets, one of 20 clients was silent for 4 s, and the controller emptied a healthy server: in 3 of 9 runs of the large workload. The moves stalled all clients for 10 to 40 s.

**Cause.** The wait before a move was a constant. It weighed neither the clients that the node still served nor the size of its state.

**Fix.** A node's load report counts the clients that it has heard from within 3 s, and the leader counts the distinct reporters. The tasks move when the reporters together have waited as long as the move would stall all clients.
The length of an outage is unknown, so this is the break-even rule: below its limit, the total wait is at most twice the least possible. A move is estimated at 1 s, plus a second for each 100 MiB of runs.

| Clients cut off, of 20 | Small state | 1 GiB on the node |
|---|---|---|
| 1 | 20 s | 20 s, the limit |
| 5 | 4 s, as before | 20 s |
| 20 | 4 s, as before | 11 s |

The limit was first 30 s, half of the clients' shortest default timeout. That broke the promise of progress, which includes the move: one of 41 producers waited 31.1 s on three real servers.
The price is that a single client that stays cut off waits up to 20 s instead of 4 s, and its state queries, which time out after 10 s, fail meanwhile.

| Alternative | Why not |
|---|---|
| A longer constant | It delays the move also when all clients are cut off, and the 30 s of `LargeClusterTest` have no room for it |
| Another server forwards the client's traffic | No move at all, but only small producers have a proxy. Readers, queries and flushes would each need one |

**Tests.** `UnreachableOwnerTest.oneOfTwentyClientsMovesNoTaskByAShortOutage` and `PartitionTest.largeStateDelaysTheMoveForAClient` fail without the wait. `clientsThatStayCutOffAreServed` and `oneOfFortyClientsIsAcknowledgedWithinThirtySeconds` bound it. It has not run on real machines.
