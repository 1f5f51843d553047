# state set refused the output of state get

**Found by** an independent model tester of the operator's tools.

**Symptom.** If a map's key had invalid UTF-8, the command failed with "Unexpected low surrogate in field name". `kafka-sink` failed alike at such a map before its `--key-field`.

**Cause.** An invalid byte is printed as an escape such as `\uDCE8`. Jackson accepts that in a value, but not in a member name.

**Fix.** Both commands replace these escapes with their characters before parsing. `kafka-sink --key-field` searches each record for a backslash.

**Test.** `StateToolsTest.acceptsThePrintedFormOfInvalidUtf8InAMemberName` and `KafkaSinkCommandTest.findsTheKeyAfterAMemberNameWithInvalidUtf8`.
