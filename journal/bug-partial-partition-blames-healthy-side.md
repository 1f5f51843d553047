# A partial partition emptied the side that had the clients

**Found by** an independent model tester of request histories.

**Symptom.** Two of five servers lost the clients and two other servers. The controller emptied the two healthy ones, whose HTTP producers then stalled.

**Cause.** Either side covers the broken links, and nothing told the controller which one had clients.

**Fix.** From format level 3 on, a report of broken links says whether the node has had an HTTP request for records in the last 12 s. Nodes without one are blamed first, unless that
takes over twice as many, or half of all. Treating a waiting HTTP request as a client's report was rejected: one broken link would empty both ends.

**Test.** `PartitionTest.evacuatesTheSideOfAPartialPartitionThatHasNoHttpClients`, in `control`.
