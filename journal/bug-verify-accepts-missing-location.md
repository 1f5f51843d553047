# `--verify` accepted a missing location, and `--keep` left temporary files

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job backups --verify` exited with 0 for an unmounted volume. After 21 killed backups, 6 `*.tmp` files remained despite `--keep`.

**Cause.** A missing directory is an empty location, and no backup meant no failure. The deletion looked for temporary files only among the chunks.

**Fix.** `--verify` fails without a complete backup. `--keep` deletes the temporary files of every directory.

The first version also deleted those of running backups. An independent model reviewer showed that a backup with slow syncs then lost its file twice, and failed with "no such file".
`--keep` now deletes only the temporary files with a lower sequence number than the oldest kept backup, and those of announced deletions after a week.

**Test.** `BackupsCommandTest`.
