# Renaming a subtype swapped keys and input records

**Found by** two independent model testers of reconfiguration.

**Symptom.** After `Trailer` became `Wagon`, each truck had its trailer's balance. In a source's type, a running producer's
charges were booked as refunds.

**Cause.** Subtypes are numbered by their sorted names. Keys and source records are not converted, and their check removed all
class names before it compared.

**Fix.** The check requires each member to keep its position under the upgrade's renames, and refuses otherwise. One renamed
subtype is identified by the others' positions; more need `--rename`. Converting is no option: a key's bytes select its partition,
and producers keep sending the old bytes.

**Test.** `SchemaChangeTest.refusesASubtypeRenameThatRenumbersKeys` and `refusesASubtypeRenameThatRenumbersSourceRecords`.
