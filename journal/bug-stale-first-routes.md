# A new client could start with an isolated server's routes

**Found by** the model that wrote [the previous fix](bug-superseded-owner-lists-producers.md), by reading. Reproduced on simulated nodes only.

**Symptom.** A new client asks two servers, and adopted an isolated one's routes if they came first. By reading, that returns no wrong record, since a client accepts only the epoch in its routes.
But it can fail for good with a false error: a type mismatch against the schema from before an upgrade, or "was deleted and deployed again".

**Cause.** `RouteService` sent newer routes than the client's at once, even without a controller.

**Fix.** A node without a controller holds a client's first routes for 2 to 3 s, while the client asks other servers. Refusing them would lock new readers out whenever there is no leader, as with unwritable disks.

**Still open.** A client that reaches no other server in that time gets the stale routes, as does one that asks before the server notices its isolation.
Nodes get routes for HTTP requests without the delay, which would turn every read into a 503 while there is no leader.

**Cost.** While there is no leader, a new client starts up to 3 s later.

**Tests.** `SupersededOwnerTest.newClientsStartWithTheRoutesOfTheMajority` and `newClientGetsRoutesWhileNoNodeHasAController`.
