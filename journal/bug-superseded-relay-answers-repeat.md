# A superseded relay returned a `nextSequence` below the acknowledged count

**Found by.** An independent model tester of the core.

**Symptom.** After the majority had acknowledged 40 records, an isolated server answered a repeated body with 200 and `nextSequence` 30.

**Cause.** A body without new records writes no checkpoint, so nothing showed that the relay still owned its task.

**Fix.** `RelayBuffer` confirms its ownership before it answers such a body.

**Cost.** One quorum round trip for a repeat; none for new records.

**Test.** `RelayTest.supersededRelayDoesNotAnswerARepeat`.
