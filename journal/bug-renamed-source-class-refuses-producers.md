# Java producers were refused after their source's class was renamed

**Found by** the model that fixed the renaming of subtypes.

**Symptom.** An upgrade renamed a source's record class, which needs no option. A producer with the old class was refused at its next start.

**Cause.** The client compared its schema, class names included, only with the current one.

**Fix.** The job's endpoints also list a source's former schemas, which upgrades have proven to have the same encoding. Ignoring class names was rejected: a `Debit` would pass as a `Credit`.
A client of an earlier release, and a renamed class of a producer-supplied key, still need the new class.

**Test.** `SourceTypeCheckerTest.acceptsOnlyAFormerNameOfTheSourceClass`.
