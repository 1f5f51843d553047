# A large state value of the previous release could not grow

**Found by** an independent model reviewer.

**Symptom.** A value above a 40th of the heap suspended its task, although the previous release failed only at about 13% of an otherwise empty heap.

**Cause.** The new limit assumed that the node's state memory is full.

**Fix.** A larger value is accepted while the state and eight copies of each task's largest value fit in 70% of the heap. That is about 8% of an otherwise empty heap, and 3.7% of one at its state limit. Values between that and 13% stay refused, since their copies would leave nothing for buffers.

**Test.** `KeyedStoreTest.aValueGrowsBeyondTheSizeLimitWhileItsCopiesFit`.
