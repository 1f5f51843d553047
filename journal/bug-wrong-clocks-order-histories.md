# Wrong clocks let a majority on former volumes undo a restore

**Found by** an independent model reviewer of [the comparison of histories](bug-former-volume-of-an-absent-server.md).

**Symptom.** Three servers ran with clocks 30 minutes ahead, were restored from copies with correct clocks, and acknowledged 100 records. Two then started with their former volumes.
They continued the abandoned history instead of waiting, and the 100 records were gone without a warning.

**Cause.** Two forks are ordered by their recorded times of day.

**Fix.** A disk whose recorded time is over 5 s ahead of its server's clock at the start takes no precedence. The cost: if a clock is that far behind, the restored servers
wait too, until it is corrected or they are started without the former volume.

The first version read the clock once, so a correction did not end the wait; an independent model reviewer found that by reading. The time of the start is now the present wall clock minus the monotonic time since.
Comparing with the present time instead would let a waiting majority on former volumes continue once its wrong time has passed.

**Still open.** If the wrong time has passed, and the restored history has recorded no later one, the former volumes win. That history records its time every 10 minutes, so this takes a start within those minutes,
or a cluster that was stopped or ran with slow clocks. Both forks begin with a restart from the same disks, and neither knows of the other. With their order exchanged and correct clocks, the disks would be the same,
and the majority would have to continue. Waiting in both cases would let one former volume stop every full restart.

**Test.** `FormerVolumeTest`, which also shows the open part.
