# A paused node hid HTTP requests from idle timers

**Found by** an independent model tester of the core.

**Symptom.** The keys of an HTTP producer expired while its request waited in a paused node.

**Cause.** Only a relay reports waiting input, and the request had not reached one.

**Fix.** For 20 s after a node is declared down, a relay that has HTTP producers holds its watermark before that failure. Idle timers of such jobs
therefore fire up to 25 s later after any node fails or restarts. The lag is bounded, so frequent failures cannot stop them, as recording an
interruption would. No rule covers every pause:

1. A node loses power, and a key sends no more. Its timer must fire, since progress resumes within 30 s.
2. A node pauses for a minute with a request for that key, whose client waits. The timer should not fire.

The other nodes receive the same messages in both.

**Test.** `IdleTimeoutTest.aWindowStaysOpenWhileAPausedNodeMayHoldAnHttpRequest`; longer pauses were [covered later](idle-timers-behind-broken-links.md).
