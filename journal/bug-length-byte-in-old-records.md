# `read` and the connectors show a length byte on custom-codec records of release 0.1.0

**Found by** an independent model tester of backups.

**Symptom.** JSON output has `\bAB-123,1` for `AB-123,1`, as it had in that release.

**Cause.** That release stored a custom text codec's records with their length, under the schema of plain text.

**Fix.** None is possible, since nothing stored names the writer's codec, and the jar may have been replaced since:

1. A custom codec wrote texts of 50 bytes. Each record starts with the byte 50, which is `2`.
2. `Codecs.STRING` wrote lines of 51 bytes that start with the year 2027.

The bytes can be equal, so removing the first would corrupt the second sink. A Java reader names the codec, and gets the right values.

**Test.** `LegacyRecordTest.jsonOmitsTheLengthOfACustomCodec`, marked as a known issue.
