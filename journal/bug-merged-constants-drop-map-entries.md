# Merging enum constants dropped map entries

**Found by** an independent model tester of reconfiguration.

**Symptom.** With `--rename Fuel.BIODIESEL=DIESEL`, 90,500 litres in `Map` fields of the state became 500.

**Cause.** Two entries got one key, and decoding kept the last. Only a `MapState` checked for that.

**Fix.** A collision in the state fails the migration before its commit. Sink records are converted when they are read, where a
failure would block readers, so a sink's map whose keys can merge is listed as a loss that needs consent. Merged elements of a set
appear once.

**Test.** `SchemaChangeTest.refusesToMergeEntriesOfAMapField` and `mergedMapKeysOfASinkNeedConsent`.
