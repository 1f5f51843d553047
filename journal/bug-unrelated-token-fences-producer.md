# An unrelated job's resume token ended the running producer of a restored job

**Found by** a model reviewer of the clients.

**Symptom.** The token was refused, but `send --follow` with the same producer id exited as fenced. The error blamed the restore.

**Cause.** Accepting [the token of another restore](bug-token-of-another-restore.md) had moved the check after the claim of a new epoch.

**Fix.** The token is compared with the probed positions before the claim. It must equal one and contradict none.

**Test.** `RestoredPositionTest.anUnrelatedTokenDoesNotFenceTheRunningProducer`.
