# The simulation took a right refusal of a removal for a failure

**Found by** a run of new simulation seeds: 5002056 on 72fef351.

**Symptom.** The removal of one of five servers failed with `node_conflict`.

**Cause.** The check was wrong, not the cluster. A partition began 3 ms after the request, with the leaving server and two others on one side.
That majority declared the other two down. Only two of the remaining four servers ran, so the refusal was right. The check accepts a refusal if half
of the remaining servers were cut off from a majority. It counted the sides without the leaving server, saw two against two, and so found no majority.

**Fix.** `SimulatedCluster.recordPartition` counts a leaving server until its removal ends, because it votes until then. The rule for refusals is unchanged.

**Test.** `ServerRemovalTest.aRefusalIsRightIfOnlyTheLeavingServerGivesItsSideAMajority`.
