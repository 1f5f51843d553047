# A majority on empty volumes founded a second cluster

**Found by** a review of the manual.

**Symptom.** Two of three servers started without their volumes while the third was down. They founded a cluster, which accepted a job and acknowledged a record. That record
was missing once the volumes were back.

**Cause.** A server knew of its cluster only from its data directory, so an unmounted volume looked like a first start.

**Fix.** Once its cluster has had a job, a server writes a marker to its user's state directory (`HostMarkerFile`). With that marker and an empty data directory, it founds
a cluster only if all other configured servers answer and are empty. Otherwise it waits, and names the marker. The marker holds a hash of the node token, so first starts are unchanged, and so is emptying all
servers to start again. A command that founds a cluster, or a cluster id in the configuration, would have changed how every cluster starts. The cost: to reuse the credentials for a new cluster
while a server is down, an operator must delete the markers.

An independent model tester found that the first version missed a grown cluster, whose sole configured server still founded another one alone. The marker now lists the cluster's servers, which must answer too.

**Test.** `VolumeLimitTest.emptyFoundersWaitForTheServersThatWereAdded` and `VolumeLimitTest.acknowledgedRecordSurvivesADeployToAMajorityOnEmptyVolumes`.

**Still open: servers without any trace of the cluster.** `VolumeLimitTest` shows it. In history 1, A, B and C have run a job; then A and B are installed anew from the same configuration, and C is
unreachable. In history 2, the cluster starts for the first time, and C is dead. A and B have the same files and messages in both, and so has a new client. In history 2 a majority is healthy, so they must accept a job
and its input within 30 s. In history 1 that is a second cluster. Likewise, all servers without their volumes cannot be told from all servers emptied on purpose. Whoever does know the first cluster refuses the second:
C and the original volumes keep their data, running clients fail with `foreign_cluster`, and the second cluster's `status` reports C once that answers.
