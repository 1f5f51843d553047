# A restored job accepted a time cursor after its cut, and refused valid positions

**Found by** independent model testers of backups and of earlier testers' leads.

**Symptom.** A cursor from `findCursor` skipped 100 of 150 new records. A resume token of release 0.1.0 was refused, which suspended a relay
that held one for good. So were positions at the cut after a second restore of one backup, and any earlier cursor by `trim`.

**Cause.** `findCursor` left out the history ids. An origin was matched by a cluster id that old tokens lack. Positions named the restored
job, which is no origin of another restore, and `trim` translated no cursor.

**Fix.** `findCursor` fetches the history ids, and a missing cluster id matches any origin. A restored job accepts a cursor whose history
ids its partitions confirm, whichever job it names, for reads and trims. A producer keeps its origin's token until it has a new record.

**Test.** `RestoredPositionTest`.
