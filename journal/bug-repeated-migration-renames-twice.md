# A repeated migration command converted records twice

**Found by** an independent model tester of the operator's tools.

**Symptom.** A command with `--rename Tier.PREMIUM=STANDARD` was killed, completed by the cluster, and repeated. A `PREMIUM` invoice from in between then read `STANDARD`.

**Cause.** A rename counts as used whenever both names exist, and nothing compared it with the last migration.

**Fix.** The last migration's renames are refused for an unchanged graph. The jar is not compared, since a script may rebuild it. Succeeding without effect was rejected, because exchanging two fields back is the same request.

**Test.** `SchemaChangeTest.refusesToRepeatAMigration`.
