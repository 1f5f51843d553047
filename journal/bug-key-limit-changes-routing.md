# A changed limit of a source's key changed the routing

**Found by** independent model testers of input formats and of reconfiguration.

**Symptom.** After `@Identifier(maxLength)` of the key was raised, a running producer suspended the job or reordered keys, and a
repeated file was refused.

**Cause.** A line whose key violates its annotations is routed by the empty key, but an upgrade compared only the key field's
name.

**Fix.** `@Identifier`, `@Range` and `@Decimal` of the key field are part of the key, whose change is refused. Routing regardless
of them was rejected: producers' stored positions count the lines of each partition, so every repeat with such a line would stop
matching.

**Test.** `SchemaChangeTest.refusesAChangedLimitOfASourceKey`.
