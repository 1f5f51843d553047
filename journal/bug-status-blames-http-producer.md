# `status` blamed an HTTP producer for a suspended task

**Found by** an independent model tester of the operator's tools.

**Symptom.** A producer on loopback was reported with "the producer or its network link is slow".

**Cause.** The relay explained the lag by its own state. It measures only how long it holds a request, which the producer cannot cause.

**Fix.** A relay that is not slow itself names the source's tasks. The figure remains the wait of one request; the age of the oldest record is under the relay's own id.

**Test.** `JobStatusTest.httpProducerBehindASuspendedTaskIsNotBlamed`.
