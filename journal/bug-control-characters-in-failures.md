# A record's control characters reached logs and terminals

**Found by** an independent model tester of inputs.

**Symptom.** A record on which a stage threw started five lines of the node's log, and `flush` printed its escape sequences.

**Cause.** `StageFailure` quoted the record and the exception unchanged, and the logged trace repeated each cause's message.

**Fix.** Both escape control characters and line separators.

**Test.** `NodeFaultTest.suspendedTaskKeepsItsCauseAndRunsNoJobCodeOnItsNextOwners`.
