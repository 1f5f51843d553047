# A `send` that got a signal just before its exit stored its file twice when repeated

**Found by.** An independent model tester of the clients.

**Symptom.** SIGTERM in the last 0.05 to 1 s gave exit code 143, and the repeat stored all 3,000 lines again.

**Cause.** The state file was deleted before the id was released and the process ended.

**Fix.** A shutdown hook exits with 0 once the state is deleted, and prevents the deletion otherwise. SIGKILL has [a file of its own](bug-send-killed-before-exit.md).

**Test.** `SendRecoveryTest.signalAfterTheStateIsDeletedIsASuccess`.
