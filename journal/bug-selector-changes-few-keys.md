# A key selector that changed only a few keys passed the check

**Found by** the model author of the [check of key selectors](bug-changed-key-selector.md).

**Symptom.** An upgrade that stripped blanks succeeded if one key of 3,001 had a blank. That key's total started again.

**Cause.** The samples were the first keys of 64 hash buckets. A normalization changes only keys with an unusual spelling, which are rarely among them.

**Fix.** Each new key is classified by 64 features: the classes of its characters, those of its first and last one, and the magnitude of its length (`KeyFeatures`).
The first key with each feature is sampled too. These are real records, so an unchanged selector is never refused.

| Rejected | Because |
|---|---|
| Running the selector on a sample with each stored key substituted | It refuses an unchanged selector that is not idempotent, and every upgrade after an allowed regrouping |
| Sampling the input of upstream stages | They run in other tasks, which do not know the keys with state, and may have effects or state of their own |

**Still open.** A change of an ordinary key, such as an alias for one customer, passes, as does one in an upstream `map`. Two inputs that differ only in a field
of an unsampled record leave equal state, and a new selector may differ on just that field, so only the whole input could decide it.
Keys that had state before `cluster finalize`, or when their feature's sample expired, are sampled only by bucket.
A job without a record since then has no sample, so any selector passes (`refusesAKeySelectorForStateFromBeforeTheFinalization`); a refusal would also stop every correct upgrade of such a job.

**Cost.** One pass over the bytes of each new key, not measured, and up to 16 KiB more for each keyed input. Records of keys with state pay nothing.

**Test.** `EventTimeUpgradeTest.refusesAKeySelectorThatChangesOneKeyAmongMany` and `refusesAKeySelectorThatChangesAnUnusualSpelling`.
`refusesAKeySelectorThatChangesOneOrdinaryKey` and `refusesAnUpstreamMapThatChangesTheKeys` show what is open.
