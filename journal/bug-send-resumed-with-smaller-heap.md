# A `send` that resumed with a smaller heap stored its file twice

**Found by.** An independent model tester who followed up untried leads.

**Symptom.** It reported the unchanged file as changed, and stored 69,901 of 140,000 lines again.

**Cause.** A buffer that filled before the overlap had matched gave `input_mismatch`, which `send` takes for a new file.

**Fix.** That case is `unverifiable_repeat`, so `send` exits with 1, keeps its state and asks for the former heap.

**Test.** `ProducerProtocolTest.repeatThatOverflowsTheBufferIsNotReportedAsDifferent`.
