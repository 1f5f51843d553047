# On saturated cores, a failed node was declared down late or never

**Found by** the slow fault tests on an overloaded machine: isolated nodes were declared down 11.5 s after the election.

**Symptom.** Three real servers were stopped for 400 ms on average between slices of 60 ms, and then the controller fell silent. In 2 of 3 runs it was not declared down within 45 s.

**Cause.** A probe lasts four timers in sequence, so it takes longer on a starved observer. The leader waited only 500 ms beyond the nominal duration,
discarded the late result, and started again.

**Fix.** While the observer or the leader reports pauses, the leader waits four more failure timeouts for the result. Nothing changes without such reports.
The real case then took 3.8 to 8.0 s in three runs.
The table has the mean seconds until every key has new output, over eight simulated seeds with slices of 20 ms. A run before the fix ended at 200 s.

| Starved servers | Mean pause | Before | After |
|---|---|---|---|
| 3 of 3 | 300 ms | 28.8 | 13.1 |
| 3 of 5 | 500 ms | 55.5 | 16.0 |
| 5 of 5 | 400 ms | 65.0 | 18.5 |
| 5 of 5 | 500 ms | 135.4 | 25.6, and once 46 |

**Failed attempt.** A failure timeout of 6 s gave 119.4 s in the last row, because the margin of 500 ms does not grow with it.

**It returned** once an overload lengthened the failure timeout to 8 s. The last row but one then took 24.1 s over 20 seeds, and 32 s in the test's.

| Change | Mean; longest, s |
|---|---|
| A suspected observer's probes were cancelled, which every starved one is within 8 s. They now continue | 23.7; 34 |
| A new leader's first, short probe ended without a result, and the next began the whole timeout anew. It now keeps the silence so far | 19.3; 30 |

**Open.** With pauses of about a second, output still waits over 30 s. With over 64 servers, a node that relays a probe keeps the short timeout.
A minority of starved nodes is still evacuated as slow.

**Test.** `SaturatedCoresTest`, which also shows the open part.
