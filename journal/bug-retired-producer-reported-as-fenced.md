# A running producer whose id was retired got `producer_fenced`

**Found by.** An independent model tester of the clients.

**Symptom.** The error blamed another instance.

**Cause.** A status of a batch says only that its grant is gone.

**Fix.** The fenced producer probes that partition, which refuses a retired id. A new status code was rejected, since released clients could not
decode it.

**Test.** `ProducerProtocolTest.retiredIdIsRefusedAfterFailoverAndRepartitioning`, which used to expect the wrong code.
