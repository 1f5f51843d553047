# A task that allocates without end pauses each owner in turn

**Found by** `UserCodeFailureTest`'s case `allocate` on 82dd860f, beside a full build. The other job's output waited 14.4 s, against a limit of 10 s.
The test then reached its timeout, probably because closing its producer waits for the suspended task. It had passed on 28aa066e.

**Cause, from the logs.** The owner stopped responding while the task filled its heap, probably in a collection, and was declared down before
it could report the suspension. Its report then had a superseded epoch, so the next owner ran the same record. The task reached epoch 4.

**Open.** No fix has been tried, and no test shows it on every run. A superseded owner's report of a `JobLimitError` could suspend the task on its next owner.
