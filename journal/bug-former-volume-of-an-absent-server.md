# The former volume of a server that never ran on its copy ended the others, or replaced records

**Found by** an independent model tester of [the first fix](bug-former-volume-after-restore.md).

**Symptom.** Two of three servers were restored from copies. The third, down since then, started with its former volume and ended both. After a rebuild
and a full restart, all waited. Without `journal/positions`, the volume replaced 659 and 1,304 of 2,000 acknowledged records.

**Cause.** A disk counted as replaced only if a witness had seen another copy of it start. Nothing compared the histories themselves, so the volume
passed its check, refused the others by its observations, voted with a Raft log whose terms had been reused, and served shards under reused segment identifiers.

**Fix.** A starting server compares histories with its witnesses before it votes (`DiskHistory`, `HistoryComparison`).

- The metadata already had a random id for each term. A Raft store has no commit index, but a leader appends a batch only after the previous one has committed,
  so the stored log proves all but its last batch. Different term ids at a committed index prove a fork, without any observation.
- Copies of running servers may differ only in their journals. A witness then finds that a server was admitted without writes that it had seen.
  If it has lost its observations, it looks for a takeover that began below one of its durable indexes. An independent model tester found that this also matched repair copies, so only an epoch's first segment counts, unless the server has since run with another disk.
- Two forks accuse each other. The one with a controller wins. Without a controller, it takes a majority and the later recorded time, which each full restart now
  records. A majority alone was the first design, and would have let two former volumes replace everything since the restore.
- A process can outlive the restore too. Without a controller it now ends no registered server of another history (`HistoryGuard`), and takes only
  metadata from one (`HistoryFence`).

Rebuilding every server with another history id was rejected: each server that boots late after a power loss has one. Treating a lost start that wrote no journal as a
fork rebuilt the witness instead of the old disk in `serverThatALateWitnessRefusesRejoinsAfterARestart`.

**Cost.** One more request to each witness and one more replay of the Raft store at each start. A server that has missed a full restart and 128 terms is rebuilt. The previous
release does not answer the request, so only upgraded servers are compared.

**Test.** `FormerVolumeTest`.
