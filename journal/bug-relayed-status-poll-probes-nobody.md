# A status poll of over 64 unreachable owners started no probe

**Found by** a model that fixed the same hang for direct polls, by reading. Reproduced in a unit test only.

**Cause.** Above 64 owners, `StatusCollector` asks relays, and reported no owner as unresponsive. One broken link was found anyway, since an operation polls only the owners that it still waits for.
A node that was cut off from more than 64 of them would have polled indefinitely.

**Fix.** If no relay answers, it reports up to 64 owners.

**Test.** `StatusCollectorTest`.
