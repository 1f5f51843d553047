# `state set` of a producer's mark was half applied

**Found by** an independent model tester of event time.

**Symptom.** A lowered mark made records timely again, but their month closed without them. `state delete` left records in the count `waiting`.

**Cause.** The stage's index of marks and that count were not told of the change.

**Fix.** A raised mark takes effect at once. Lowering the mark of a declared producer is refused: other tasks may have acted on it, and marks never go back. An upgrade can remove the producer and add it again after its state is deleted, which checks the time. Edits correct the count.

**Test.** `EventTimeStateTest.anEditRaisesAProducersMarkButCannotLowerIt` and `deletingAKeyRemovesAllOfItsWaitingRecords`.
