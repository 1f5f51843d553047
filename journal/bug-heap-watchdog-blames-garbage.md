# The heap watchdog suspended a job that retained nothing

**Found by** an independent model tester of the core.

**Symptom.** A job whose calls took 1.7 s was suspended when its node restored another job's state.

**Cause.** A call was charged with all growth of the heap up to its own allocations, which garbage makes arbitrarily large. Young collections count old garbage as growth too.

**Fix.** The growth of keyed state is subtracted, and only a full collection that leaves half of the heap in use can abort a call. A suspicion costs that collection. Another job's fields can still be mistaken for the call's, if they grow by an eighth of the heap during it.

**Test.** `HeapWatchdogTest.abortsNoCallForOldGarbageOrForRestoredState`.
