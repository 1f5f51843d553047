# A relay without a quorum retained each repeated body

**Found by** an independent model tester of the [confirmation of ownership](bug-superseded-owner-lists-producers.md), which caused it.

**Symptom.** Two of three servers were down, and 16 producers retried bodies of 1 MB. The third server exhausted its heap of 512 MiB after 50 s.

**Cause.** Each retry waited for a confirmation, whose callback held the body after the call had timed out.

**Fix.** The end of a call releases that callback. A few small futures for each retry remain until the quorum returns.

**Test.** `RelayTest.relayWithoutAQuorumRetainsNoTimedOutBody`.
