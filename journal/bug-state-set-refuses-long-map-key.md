# `state set` refused a long map key

**Found by** an independent model tester of the fixes.

**Symptom.** `state set` refused the output of `state get` if a map had a key above 50,000 characters.

**Cause.** A map's keys are JSON member names, and the parser had Jackson's default limit for those.

**Fix.** The parser no longer limits the length of a name, and keeps no table of names.

**Test.** `StateToolsTest.acceptsALongMapKey`.
