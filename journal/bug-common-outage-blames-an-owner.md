# After a common outage, a client's report evacuated a healthy node

**Found by** an independent model tester of the clients.

**Symptom.** After a restart of all servers under `send`, `status` called a healthy one unreachable from a client, and the job's tasks left it for 10 minutes.
It repeated in 1 of 8 real restarts, and in 7 to 16 of 30 simulated restarts of all servers or a majority. A client that was cut off from all servers evacuated a job's only owner in 30 of 30.

**Cause.** A report backdates the symptom by the client's wait, up to 4 s, which sufficed to confirm it. That wait included the outage, so one report
confirmed it if the client reconnected to another server first. Reports whose preceding request timed out were also sent after the owner had answered.

**Fix.** The leader ignores reports while the node is settling, as it does for links between nodes, and no single report confirms the symptom. That alone fixed the simulated restarts, so it covers older clients.
A client sends no report once the owner has answered, and claims no wait during which it missed other servers too.
Eight real restarts then recorded no failover.
The cost: a really broken link is confirmed up to 3 s later after a start or an election, and up to 3 s later after a client's own outage. An older client can still evacuate its only owner after such an outage.

**Test.** `UnreachableOwnerTest.commonOutageIsNoEvidenceAgainstAnOwner`.
