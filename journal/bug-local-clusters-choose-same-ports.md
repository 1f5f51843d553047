# Two local clusters could choose the same ports

**Found by** a model review of the tests, by reading.

**Symptom.** None was observed. A node of one of two parallel tests would fail to bind its port.

**Cause.** `ClusterLayout.withFreePorts` checked its ports about 1 s before the nodes bound them.

**Fix.** It first binds the UDP ports of the same numbers, as a lock among processes, for 30 s or until its process ends. A permanent lock was rejected,
because the scattered ranges of finished tests would leave none for a large cluster. A node that is down after those 30 s has no reservation.

**Test.** `PortReservationTest`.
