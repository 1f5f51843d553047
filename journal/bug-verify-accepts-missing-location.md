# `--verify` accepted a missing location, and `--keep` left temporary files

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job backups --verify` exited with 0 for an unmounted volume. After 21 killed backups, 6 `*.tmp` files remained despite `--keep`.

**Cause.** A missing directory is an empty location, and no backup meant no failure. The deletion looked for temporary files only among the chunks.

**Fix.** `--verify` fails without a complete backup. `--keep` deletes the temporary files of every directory.

**Test.** `BackupsCommandTest`.
