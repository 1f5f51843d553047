# `send --follow` did not notice that a symbolic link was rotated

**Found by.** An independent model tester of the clients.

**Symptom.** Without `--producer`, it kept watching the old file. Likewise, a follower whose producer had failed kept running until its file's next
line.

**Cause.** It watched the resolved path, which is needed only to name the state file; and it learned of failures only by sending.

**Fix.** It watches the given path, and checks the producer at every poll.

**Test.** `SendRecoveryTest.idleFollowerFailsIfItsLinkIsRotatedOrItsIdIsRetired`.
