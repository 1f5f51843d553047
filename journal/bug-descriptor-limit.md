# Running out of file descriptors counted intact disks as corrupt

**Found by** a model that turned public bug reports of similar systems into test cases.

**Symptom.** With a limit of 512 descriptors and 600 idle HTTP connections, an established producer stalled, and `corruptionCount` rose.

**Cause.** Listeners accepted connections until no descriptor was left. The journal opens a file for each read, and takes a failed read for a bad sector.

**Fix.** `AcceptLimiter` closes connections beyond a limit, which is lower for HTTP than for nodes. It runs on the accepting loop, since a burst would otherwise
use up the reserve before another thread closed anything. If job code leaks descriptors, a read waits for one for up to 5 minutes, so the disk appears stalled and not corrupt.

**Limit.** That wait recognizes the error by its English text. Idle HTTP connections are not closed in favor of new ones before their timeout of 120 s.

**Tests.** `AcceptLimiterTest`, `DescriptorLimitTest`.
