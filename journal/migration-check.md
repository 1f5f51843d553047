# Checking a migration's values while the job runs

## Problem

A migration in place writes nothing, but a new constructor may refuse any stored value, and a sample had let such values through. So the pause decoded all state.

| Option | Verdict |
|---|---|
| The coordinator reads the runs, and passes their ids to the new tasks | Merges replace checked runs, and trim them during the scan |
| Check each run by itself | It has replaced and deleted values, which must not refuse an upgrade |
| Start the new tasks early, and let them follow the old ones | A further job state, and pins on the runs |
| **The old task scans the merged view once, and then each flush before its manifest** | Chosen. Merges add no value, so later manifests carry the upgrade's id, and the pause reads only the tail |

The scan starts with a flush, so that a value that an operator has just corrected is not found again. The mark is only a shortcut: after a failover, an expired lease or 10 s without progress,
the manifest lacks it, and the pause checks everything. A refusal before the pause costs no pause at all. While the check advances, the client's timeout restarts.

Entries pass through a scratch store in batches of 32 KiB, so one large map blocks no task. Rows and timers have no constructor, and are not checked. With an unchanged range, the new task also shares
the timer indexes, and deletes the parent's other task keys.

## Result

In the simulation, a pause over 80,000 keys decoded all of them before, and decodes under 100 now (`LargeMigrationTest`). The tests fail without the check of the tail, or of later flushes (`BackgroundCheckTest`).
**Neither the pause nor the scan was timed on real processes.**

## What remains

1. A migration of a job with automatic splits returns to its initial ranges, and so copies the timers. Broadcast tables are always copied.
2. The check runs new job code on the old task's thread, so a constructor that never returns stalls that task until `job resume`.
3. Merges do not convert entries.
