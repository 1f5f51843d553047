# The heap recovery overestimated the heap on JDK 24 and 25

**Found by** a run of all tests on JDK 25.

**Symptom.** `HeapRecoveryTest.releasedReserveDoesNotCountAsLiveMemory` ran out of memory while `HeapRecovery` still counted free space.

**Cause.** `Runtime.maxMemory` includes one survivor space, in which the serial collector of these versions never allocates. With `-Xmx256m -Xmn128m`, a program fills
100% of that figure on JDK 17, 21 and 23, and 94.8% on 24 and 25. Without the reserve, such a heap is below the 93% at which a recovery acts.

**Fix.** On those two versions, the capacity excludes that space. Later versions were not available to measure. Excluding it everywhere would take every full heap on JDK 17 for a consumed reserve.

**Test.** That test, on JDK 25, which `.ci/check-promises` runs. On three real nodes with that heap, a static leak of 64 KiB arrays ended a node in 3 of 3 runs before, and in 2 of 3 after.
Both series preceded the fix of the log thread's class loader, and the remaining exits were not explained.
