# An older class decoded wrong values

**Found by** an independent model tester of reconfiguration.

**Symptom.** After migrations with `--rename`, `SinkBatch.decode` turned `PAID` into `VOID`, swapped two fields, or emptied an
`Optional`.

**Cause.** The inverses of all renames were merged into one table, which was applied to every class but the current one.

**Fix.** `SchemaHistory` undoes one migration at a time, until it reaches the version that the class was written for. A merge is
not inverted. It translates names only: converting values backwards would fail on a widened field that the class has.

**Test.** `SchemaChangeTest.decodesWithTheClassOfEveryVersion`.
