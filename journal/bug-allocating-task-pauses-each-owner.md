# A task that allocated without end paused each owner in turn

**Found by** `UserCodeFailureTest`'s case `allocate` on 82dd860f, beside a full build. The other job's output waited 14.4 s, against a limit of 10 s.

**Cause.** The collections of a call that fills the heap follow each other within milliseconds. With slow page faults, the owner was declared down before the call was aborted. Its report was then dropped with
the stopped task, or ignored for its superseded epoch, so the next owner ran the same record.

The test then reached its timeout because the failed assertion closed its producer. `Producer.close` flushes without a timeout, and a suspended task acknowledges nothing. The test now aborts that producer on a failure; its limits are unchanged.

**Fix.** `AbortedCallReporter` also reports the aborted call of a stopped task. The controller still ignores a superseded epoch, so the node repeats the request for the current one, as `job resume` names it too.
The current owner then suspends the task. Only the suspension's cause changes, and no state or output. The node does not repeat the request after an upgrade, after a recorded suspension, or after a minute.

With each node stopped for 2.5 s whenever its resident memory had grown by 450 MiB, the record ran four times before the fix, on all three nodes, and twice after it (one run each).

**What remains.** An owner that starts the record before the first call is aborted fills its heap too. Before `cluster finalize`, no suspension is recorded.

**Test.** `AllocatingTaskTest`.
