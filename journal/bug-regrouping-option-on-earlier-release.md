# `--allow-regrouping` failed on a server of 72fef351

**Found by** a model reviewer of the check of key selectors.

**Symptom.** During a rolling upgrade, the command failed with `the job has no parameter "gtflow.allow-regrouping"`.

**Cause.** The option travels as a parameter, which that release passes to the job.

**Fix.** After that refusal the client repeats the request without the option, since that release allows every regrouping.

**Test.** `UpgradeLimitTest.allowingARegroupingNeedsNoNewRelease`, whose job imitates the refusal.
