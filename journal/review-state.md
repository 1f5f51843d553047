# Review of the keyed state

## Problem

`runtime/state` was rewritten around runs, and had grown to 81 classes in one package. A model that had written none of it read all of them, and the lists and maps of `runtime/collection` in part.
`runtime/upgrade` does not depend on the store, and reading it found nothing to change.

## Bugs

None of them loses state. Each has a test that failed without its fix.

| Bug | Effect | Test |
|---|---|---|
| A checkpoint that became durable after its task had closed the store added that store's changes to the node's uncommitted bytes, for good | Every other task of the node could then checkpoint after each 256 KiB | `StoreLifecycleTest` |
| The list gauges iterated over the columns while the task's thread added one | A `ConcurrentModificationException` in the metrics, when a state's first list became large | `StoreLifecycleTest` |
| An empty timer was due at `Long.MAX_VALUE` | None so far, since each caller had its own guard | `StoreLifecycleTest` |
| Evictions dropped what lists had read ahead | [Many long lists were slow](plain-collections.md#the-read-ahead-was-evicted) | `StoreBoundsTest` |

**Wrong guesses:** that a migration in place of a map's key from `int` to `long` would change its subkeys (such a migration copies), and that `RunSharing` compares a key with a reused view (keys of cursors are immutable).

## Structure

| Finding | Change |
|---|---|
| Four users encoded task-level state into entry names by hand, and one set of rules for splits and merges was spread over their comments | `TaskMap<K>` has typed keys and states those rules. The stored bytes are unchanged |
| Three classes each defined some reserved keys | `ReservedKeys` |
| Two obsolete columns were declared only so that old logs open | Deleted: a restore skips unknown internal columns. The stored formats of 9acb93c8 contain one of them |
| Formats, the key table and the memory accounts referred upward | They are packages, whose direction `ModuleDependencyTest` enforces |
| "Head" also meant a list's first index and a map's size error, "cell" two kinds of column, "shared" both runs and task-level state, and "pinned" two sets of keys | Renamed. `package-info.java` defines the terms |
| `StateLog` had two flags for three states, and one that repeated a counter | An enum |

`duplicates` found no copied logic, and no method is unused. What remains of spilling converts the logs of earlier releases, or deletes their files.

## Not fixed, in order

1. `KeyedStore` and its columns refer to each other, since an access reads the selected row from the store without a call. An interface between them would cost each record.
2. Upgrades and queries (`InPlaceMigration`, `BackgroundCheck`, `DurableReader`) are separate classes, but in the store's package: another would make its slots and cache public. Records pay one null check for queries, and nothing for upgrades.
   `KeyedStore` still holds the accessors and edit handlers of administrative edits.
3. `StateLog` serves checkpoints, restores and imports, and is near the size limit. Its import methods belong to `StateReplay`.
4. A key of the job that starts with the 15 bytes of `ReservedKeys.TASK_STATE` is not refused. No valid text or varint does, but a `UUID` or unvalidated `Text` could.
5. `LargeCollection.firstIndex` holds a map's size error too, as its stored form does. Internal columns get their kind from a suffix of their stored name.
6. `BackgroundCheck` has three nullable fields besides its phase.
7. [Three million trucks](state-cache.md#three-million-trucks) and [plain collections](plain-collections.md) miss their targets.
