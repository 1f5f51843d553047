# A node that was cut off held HTTP input until its keys' idle timers fired

**Found by.** An independent model tester of the core.

**Symptom.** With an idle timeout of 10 s, cutting one server off from the others gave 72 sessions for 36 keys.

**Cause.** The node retried a request for 30 s, so its producer could not turn to another node, and no relay knew that it was waiting.

**Fix.** A pending send is checked every 0.5 s, and gets 503 once the node has no controller. Slow requests during an election get 503 too. The
cluster cannot learn of a request inside a node that is paused or cut off, so an idle timeout must still exceed the time that the node takes to
notice, and for a paused node the client's own timeout.

**Test.** `JobCallsTest.pendingRequestFailsSoonAfterTheNodeIsIsolated`.
