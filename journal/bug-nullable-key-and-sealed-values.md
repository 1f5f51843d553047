# A `@Nullable` key was accepted, and invalid sealed values were not reported

**Found by** an independent model tester of inputs.

**Symptom.** A source with a `@Nullable` key deployed, and every `send` failed. `send` printed nothing for lines with no or two members of a sealed interface.

**Cause.** The key check looked only at the Java type. Producers saw a sealed interface as a record of optional members.

**Fix.** The type checker refuses such a key. A first attempt threw while the job was defined, which suspended every task of a job that an earlier release had accepted, those of its other sources too. As a violation, it is only a warning for such a job. The format that producers get names each union's members. It is derived from the decoding stage's schema, because a changed stored graph would not match its jar on the other release during a rolling upgrade.

**Test.** `UnusualLinesTest.refusesANullableKeyUnlessItIsDeployed` and `producersValidateSealedValues`.
