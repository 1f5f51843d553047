# A rename was ignored beside a retention, and refused for rows

**Found by** an independent model tester of reconfiguration.

**Symptom.** With `--retention` and the deployed jar, `--rename` did nothing. For a row, it failed under the new class name, and
in a job with `deduplicate`.

**Cause.** The shortcut for a change of retention did not look at the rules. Rows had their own, different matching of names.

**Fix.** Rules disable the shortcut, and rows use the matching of enums.

**Test.** `SchemaChangeTest.appliesARenameBesideAChangedRetention` and `renamesARowFieldByEitherClassNameBesideABuiltInRow`.
