# A changed key selector split state and stopped event-time jobs

**Found by** a model's survey of the documented limits, and an independent model tester of the operator's tools.

**Symptom.** An upgrade that stripped blanks from a key exited with 0. The new keys started empty. Records that waited in `sortByTime` then suspended the
job, which billed 0 of 30,000, and upgrading back did not help. With `--allow-mixed-versions`, waiting events stayed in their old partitions and suspended those.

**Cause.** A selector is code, and no check ran it. A waiting record was released under its stored key, which the next stage refused. Complete channels were never carried to new tasks.

**Fix.**

- Each task checkpoints up to 64 input records, 16 KiB in all, for each input that selects a key (`KeySamples`). The new code selects their keys before the upgrade commits, and a
  different key for one with state refuses it. Only the user knows how the states of merged or split keys relate, so `--allow-regrouping` proceeds.
- Later stages accept a released record whose key has changed (`Invocation.markKeyObsolete`). That also continues a job that the bug has suspended.
- A mixed-version upgrade carries complete channels without their marks. Each new task keeps its own predecessor's final time, and an event that moves behind it refuses the upgrade.

| Rejected | Because |
|---|---|
| Comparing bytecode | It misses captured parameters, and refuses harmless edits |
| One record for every key | It multiplies small states, and still misses a selector that splits a key by its other records |
| Refusing every waiting record with another key | A job that is already hit has both kinds, so no code would be accepted |

Input is not stored and the equality of functions is undecidable, so a change that affects no sample passes.

**Cost.** One key lookup in 16 batches, and one more key selection for each released record. Samples and carried events need `cluster finalize`.

**Test.** `EventTimeUpgradeTest`: `refusesAChangedKeySelector`, `anAllowedRegroupingReleasesTheWaitingRecords` and the two `mixedVersions` tests. [Unusual keys](bug-selector-changes-few-keys.md) have samples of their own.
