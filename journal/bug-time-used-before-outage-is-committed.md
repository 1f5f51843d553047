# Nodes used the time of a restart before its outage was committed

**Found by** an independent model reviewer of [the fix for stopped retention](bug-retention-stopped-after-backward-step.md), by reading.

**Symptom.** After a restart of all nodes, followers had the leader's time although its commit was withheld. Had the leader failed then, no correction of fast clocks could have taken back the age that they had added.

**Cause.** Only the leader that establishes the time knows that an outage precedes it. It published the time while it proposed the reading. A follower could also have the time before its metadata had the outage,
and apply retention without the deduction.

**Fix.** After an outage, the leader sets its clock only when the reading is the recorded one, and otherwise proposes again. A follower takes its first time only when its metadata has the sender's last outage (format level 3).

**Cost.** A restart of all nodes waits for one more commit, and one or two polls of 50 ms.

**Test.** `ClockServiceTest`.
