# Salvage misread records from before a migration

**Found by** independent model testers of storage and of reconfiguration.

**Symptom.** After fields were reordered, `salvage` printed swapped values. After a field was added, it crashed.

**Cause.** It labelled each generation's bytes with the current schema.

**Fix.** It uses `SinkConversion`, as readers do.

**Test.** `SchemaChangeTest.salvageConvertsOldRecords`.
