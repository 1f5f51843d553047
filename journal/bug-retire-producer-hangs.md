# `retire-producer` hung if a repartitioning overlapped it

**Found by.** An independent model tester of the clients.

**Symptom.** The command never ended, and the id stayed usable.

**Cause.** It chose its tasks once, and replaced tasks refuse every change with a transient error.

**Fix.** `ProducerIds.repeatAfterRepartition` starts again with each new generation. The reservation of an HTTP producer's id had the same mistake,
and uses it too.

**Test.** `LateGrantTest.retirementContinuesInTheNextGeneration`.
