# A rename changed another type with the same simple name

**Found by** an independent model tester of reconfiguration.

**Symptom.** `--rename Status.CANCELLED=CLOSED`, meant for invoices, also closed 100 cancelled orders.

**Cause.** Schemas hold simple class names, and a rule applied to every type with that name.

**Fix.** A rule that matches several types, of which one still has the old member, is refused. The remedy takes the same single
upgrade: give the intended class a unique name, and use it in the option. Storing the intended type in the rule was rejected,
because readers of the previous release apply the stored rules themselves, and would still change the other sink.

**Test.** `SchemaChangeTest.refusesARenameThatAlsoMatchesAnUnchangedType`.
