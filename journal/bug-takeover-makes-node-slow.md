# A node was evacuated for the pauses of its own takeover

**Found by** `CrashTest` on a machine that was short of CPU.

**Symptom.** After four of nine servers were destroyed, output waited 13.1 s instead of under 10 s. All tasks were restored after about 7 s.
A second later the controller called one of their new owners slow and moved its seven tasks, whose restores took until 12 s.

**Cause.** Late commits and input are no evidence for 10 s after a move, but pauses were, although restoring and replaying on uncompiled code cause them too.

**Fix.** While a node restores a moved task, and for 10 s afterwards, it must be slow for 10 s longer before its tasks move.
The cost: a node that is really slow in that time is evacuated up to 10 s later. A new leader knows of a takeover only once the task is restored.

**Test.** `LoadTest.pausesDuringATakeoverMustLastLongerToMoveTasks`.
