# One mark after a backlog ended the node

**Found by** an independent model tester of event time.

**Symptom.** `sortByTime` released 600 MB into windows of one minute, and the node ran out of heap.

**Cause.** A stage passed its mark on only after all of its timers, so no window closed meanwhile. Each key ran far ahead of the others, and the state limit applied only to inputs.

**Fix.** A stage that feeds another releases its keys in time order, and passes on the time that it has reached. Fused later stages go first, and the release pauses at the state limit. With interleaved keys, that costs a timer for each record.

**Test.** `EventTimeStateTest.closesWindowsWhileOneMarkReleasesABacklog` and `pausesABacklogWhoseWindowsExceedTheStateLimit`.
