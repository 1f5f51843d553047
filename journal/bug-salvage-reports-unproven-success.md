# salvage exited with 0 for incomplete or uncommitted output

**Found by** a review of the manual.

**Symptom.** Given only the directory of a server that had been down, `salvage` omitted the later records and exited with 0. Its remark that other servers may have committed more was the same for a complete result.

**Cause.** It did not know whose directories it had, so it could not count quorums.

**Fix.** It reads each directory's server and incarnations. The metadata is complete if the missing voters are no majority. A partition's end is proven if `n - w + 1` undamaged members of its last checkpoint
segment lack the next entry. A checkpoint is committed if a durable index covers it or `w` members hold it. Anything else is reported with its offsets, and the exit code is 4. Which records the missing disks held cannot be known.

An independent model tester noticed that a truncated journal still counted as undamaged. A journal now proves nothing if it has fewer writes than any of the directories has witnessed.

`salvage` also took the metadata with the highest term, which could be that of a history that a restore had replaced. It now refuses directories of different histories, and ignores archived Raft stores of another one.

**Test.** `SalvageProofTest`.
