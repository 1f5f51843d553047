# A native crash or a reflective halt ended each owner in turn

**Found by** the author of [an earlier fix](bug-job-code-ends-nodes-in-turn.md), as its remainder.

**Symptom.** One record that crashes native code ended every server.

**Cause.** Neither runs a shutdown hook, so the node reported no suspect, and the next owner replayed the record within milliseconds.

**Fix.** Inserted checks refuse `exit` and `halt` through `Method.invoke` and method handles. For a crash, the launchers set `-XX:OnError=kill %p;sleep 2`. The JVM's other threads run
during that command, so the shutdown hook reads the crashed thread's name from the fatal error log, and has its task suspended. One node ends, and a kill never counts as a crash.
Reading the log at the next start would be too late for the majority.

**What remains.** Native code that calls `abort` or `_exit`, or leaks until the kernel kills the process, leaves what a kill leaves. A second owner must end before there is a pattern, and of three servers that is the majority.
Nothing is reported either if the crash is on a thread of the job's own, if it blocks a safepoint, or before `cluster finalize`.
A crash in `sun.misc.Unsafe` blocks safepoints. It ended one node of an idle cluster, and two when safepoints were frequent. No Java thread runs once a safepoint is pending, so the node cannot report it.

**Test.** `FatalJobCodeTest.nativeCrashEndsOnlyOneServer`, `JobClassLoaderTest.harmfulCodeThrows`; `FatalJobCodeTest.untracedExitEndsOnlyOneServer`, `crashOnAThreadOfTheJobEndsAServerOnlyOnce` and `taskThatCrashesInUnsafeIsSuspended` show what remains.
The test of the thread restarts a single server: with three, the second had not ended after 30 s in one of five runs, which is unexplained.
