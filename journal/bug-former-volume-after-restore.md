# After a restore from copies, one former volume ended the other servers, or replaced records

**Found by** an independent model tester of the storage.

**Symptom.** All servers were restored from older copies, and later one started with the volume that it had before. Both healthy servers
exited. If the volume had no observations of them, 696 of 2,000 acknowledged records were replaced by records of the abandoned history.

**Cause.** A starting server refused its peers by its stored observations before its own disk was judged. And the restored controller used
epochs, and so segment identifiers, again, while an old disk's shards and marks stayed in use.

**Fix.** A server refuses no disk until its own is checked, and drops its observations if another copy has replaced it. Because two forks
accuse each other, a report of an old disk is final only from a majority or from a witness with a controller. A replaced copy keeps its
journals only if its Raft store has the cluster's present history id; otherwise they are renamed. A history id in each segment identifier
would have needed new formats, would not have covered existing volumes, and would have left the marks. The cost: a full restart cannot be
told from a restore, so a plain old copy from before one is rebuilt whole, and takes disk space until the operator deletes it.

**Test.** `FormerVolumeTest`, in five variants.

This fix needed the server to have run on its copy; [a second one](bug-former-volume-of-an-absent-server.md) covers the other cases.
