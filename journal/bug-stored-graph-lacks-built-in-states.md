# States that an older stored graph lacks were overlooked

**Found by** independent model testers of backup and of reconfiguration.

**Symptom.** On a job from release 1b45a35, `state delete` left a window's idle timer, which suspended the task for good. The
stage could not be removed either.

**Cause.** Built-in operators had gained states, but the state tools and migrations took the list of states from the stored graph.

**Fix.** The state tools use the graph of the loaded code. A migration must work without the old code, so it skips a fixed list of
those states.

**Test.** `StateToolsTest.deletesATimerThatTheStoredGraphLacks` and `removesAStageWithATimerThatTheStoredGraphLacks`.
