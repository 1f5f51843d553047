# A backup without a bookmark rewound to offset 0

- **Found by** an independent model tester of backups.
- **Symptom.** After an upgrade from a release without bookmarks, a backup and a restore, the connector needed long-deleted records and could not
  continue.
- **Cause.** A missing bookmark was taken to mean that the connector had never run.
- **Fix.** The state topic keeps the position at which this release first ran, and a rewind without a bookmark uses it. It cannot help a backup from
  before an earlier position.
- **Test.** `KafkaRestoreTest.backupWithoutABookmarkContinuesAtItsCut`.
