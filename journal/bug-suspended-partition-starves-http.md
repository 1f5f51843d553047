# One suspended partition stopped other jobs' large HTTP bodies and pages

**Found by.** An independent model tester of the clients.

**Symptom.** While 80 gateways repeated bodies for a suspended partition, a 2 MiB body for a healthy job got no answer in 70 s, and its pages were 503
or empty.

**Cause.** Those bodies held the node's pool for 30 s each, and smaller waiters always overtook larger ones.

**Fix.** A body that has had no reply for 5 s gets 503 if another request has waited a second for its memory. That producer's repeats use a third
pool, and their own turns, until one is answered. Turns are per job, and a waiter is overtaken for at most 3 s per doubling of its size. The cost is
that an overloaded node may make a healthy client upload a body again.

**Test.** `HttpMemoryTest.bodiesForAStalledPartitionYieldAndThenDelayOnlyEachOther` and `smallerBodiesDoNotOvertakeALargeOneForever`.
