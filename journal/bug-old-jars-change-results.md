# Jars and records of release 0.1.0 changed their results after the upgrade

**Found by** an independent model tester of backups.

**Symptom.** A Java reader with a custom codec that delegates to `Codecs.STRING` got each old record with a length byte in front. Of two jar
entries with one name, the other one was loaded. A job that used `api.library.DeduplicateOperator` was suspended.

**Cause.** Such a codec's records are no longer stored with a length, and the reader assumed that for all records. The zip library takes the
first of equal names, and the JDK the last. Four operator classes had left the public API without an upgrade step.

**Fix.** The history ids show which records that release wrote. If all of those in a batch start with their own length, a custom codec reads
them as it did then. Nothing records the writer's codec, so JSON output shows that byte, as it did in that release. The last jar entry is
loaded. A job that uses one of the four classes copies it into its own package and runs `job upgrade`, which was checked to keep the state
of `DeduplicateOperator`.

**Test.** `LegacyRecordTest` and `VerifiedJarTest`.
