# A source that was added again kept its HTTP positions

**Found by** an independent model tester of reconfiguration.

**Symptom.** A stopped job lost a source in one upgrade and regained it in the next. Reloaded input got 200, and nothing was
stored.

**Cause.** Relays outlive migrations, and their checkpoint sections were named by the source alone. They forgot a removed source
only through a snapshot, which a stopped relay never writes.

**Fix.** The job's definition records a source that is added again, at format level 3, and its sections get new names. Before
`cluster finalize`, such an upgrade of a stopped job is refused. Forcing the snapshot was rejected: the trim that follows it is
not durable at once, so the old sections could return.

**Test.** `ReaddedSourceTest`.
