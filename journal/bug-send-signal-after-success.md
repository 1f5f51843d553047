# A `send` that got a signal just before its exit stored its file twice when repeated

**Found by.** An independent model tester of the clients.

**Symptom.** SIGTERM in the last 0.05 to 1 s gave exit code 143, and the repeat stored all 3,000 lines again.

**Cause.** The state file was deleted before the id was released and the process ended.

**Fix.** A shutdown hook exits with 0 once the state is deleted, and prevents the deletion otherwise. SIGKILL or a power loss in that window still has
this effect: no process can delete a file and report its exit code atomically. `--producer` has no such window.

**Test.** `SendRecoveryTest.signalAfterTheStateIsDeletedIsASuccess`.
