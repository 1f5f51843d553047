# Code that turned slow delayed output for minutes

**Found by** a model survey of the limits that the manual stated.

**Symptom.** At over 10,000 records/s, code that suddenly took 100 ms a record ran for up to 102 s without a checkpoint or timer.

**Cause.** A step had up to 1,024 records, and cannot end early, because its stateless stages have already run.

**Fix.** A step has at most 64 records, which is 6.4 s in that case. An earlier trial of such batches gave 0.99 to 1.06 times the CPU time (plain-jobs.md); this change was not timed. The delay is bounded, not removed: it is still 64 times the new time of a record.

**Test.** `OperatorChainTest.codeThatTurnsSlowAtAHighRateReturnsWithinTenSeconds`.
