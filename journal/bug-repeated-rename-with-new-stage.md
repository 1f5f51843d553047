# A repeated rename converted records again if the upgrade added a stage

**Found by** a model reviewer of the refusal of repeated renames.

**Symptom.** An upgrade that only added a `filter` still had the last migration's `--rename Tier.PREMIUM=STANDARD`. It changed the invoices committed since then.

**Cause.** The refusal required an equal graph.

**Fix.** A repeat of the last migration's renames is refused whatever else changes, unless each maps a name to itself.

**Cost.** An intended repeat always needs `--rename SOURCE=SOURCE`.

**Test.** `SchemaChangeTest.refusesToRepeatAMigration`.
