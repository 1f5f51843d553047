# After a failover, `retire-producer --idle` retired connected producers

**Found by.** An independent model tester who followed up untried leads.

**Symptom.** Producers that sent only keep-alives were idle for 1 minute before a kill, and for 11 after it.

**Cause.** A contact was checkpointed once an hour, but the table's uptime with every section.

**Fix.** The first contact of each minute is checkpointed as a position, a few bytes. Producers with records write that anyway.

**Test.** `ProducerTableTest.keepAliveSurvivesARestore`.
