# An interrupted restore of a level-2 backup could not be repeated

**Found by** an independent model tester of the operator's tools.

**Symptom.** The repeat failed after 180 s with "this node is not restoring log".

**Cause.** Such a restore first starts the job as a stopped one, to estimate its records' ages. A repeat was admitted then, but nodes accepted its writes only while the job was `deploying`.

**Fix.** In that state the logs are complete, so a node answers that it needs no entry.

**Test.** `RestoredRetentionTest.aRepeatContinuesARestoreThatWasInterruptedWhileEstimatingTheAges`.
