# Remounting replaced volumes on a majority stops the cluster

**Found by** a review of the manual.

**Symptom.** A and B of three servers were admitted with empty directories, and later both got their original volumes back at once. No server connected within 30 s.

**Cause.** The mounts hide two of the three current disks, which is more than the cluster tolerates.

**Fix.** None is possible. Let A' and B' be the hidden directories, and let C be cut off at time t. In history 1, A' and B' then acknowledge a record r, as a healthy majority must, and the volumes are mounted. In history 2
nobody sends r. The original volumes and C are the same in both, so the three servers act alike. If they continue, as progress in history 2 would need, a read in history 1 omits the acknowledged r and its offset is used again, although
A' and B' still hold it. So they must wait.

Two ways to prevent the situation were rejected. Admitting an empty directory only on an operator's command ends the automatic repair of a replaced disk. Refusing the original volume because
of a marker on the host leaves the same majority missing.

Nothing is lost. The waiting servers name the directories that they need, and after one volume is unmounted the cluster resumes with every record.

**Test.** `VolumeLimitTest.progressResumesAfterAMajorityRemountsItsOriginalVolumes`, a known issue.
