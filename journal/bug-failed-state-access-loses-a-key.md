# A disk error in `state get` or `state delete` corrupted a key

**Found by** an independent model reviewer of the spilling of keys.

**Symptom.** After one failed read of the spill file, `state get` failed, and the key then had no state, which its next record committed. A failed `state delete` committed a partial deletion.

**Cause.** The `IOError` became a failed response, and the task continued with an empty slot for the key, or with an open transaction.

**Fix.** Any `Error` in a state access fails the task, as it does for a record. The next epoch restores the last checkpoint.

**Test.** `SpilledStateTest.failedReadOfASpilledKeyLosesNoState`.
