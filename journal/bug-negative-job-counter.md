# A job's negative counter broke `/metrics`

**Found by** an independent model tester of inputs.

**Symptom.** `/metrics` answered 500 on every node once a job's counter was below zero.

**Cause.** The Prometheus library refuses a negative counter, which failed the whole page.

**Fix.** Negative amounts go to `gtflow_job_counter_decrements_total`, and an overflowed counter is exported as 0. Throwing in the stage would have suspended jobs that work.

**Test.** `JobStatusTest.negativeAmountsGoToACounterOfTheirOwn`.
