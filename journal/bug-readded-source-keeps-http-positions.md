# A source that was added again kept its HTTP positions

**Found by** an independent model tester of reconfiguration.

**Symptom.** A stopped job lost a source in one upgrade and regained it in the next. Reloaded input got 200, and nothing was
stored.

**Cause.** Relays outlive migrations, and their checkpoint sections were named by the source alone. They forgot a removed source
only through a snapshot, which a stopped relay never writes.

**Fix.** The job's definition records a source that is added again, at format level 3, and its sections get new names. Before
`cluster finalize`, such an upgrade of a stopped job is refused. Forcing the snapshot was rejected: the trim that follows it is
not durable at once, so the old sections could return.

**Sources that 72fef351 added again.** An independent model reviewer showed that their positions stay stale after `cluster finalize`.
The definition identifies such a source, but not whether its relays ran in between. A relay's row has a count and a checksum, and no
generation: 1,000 lines sent before the removal leave the same row as the same lines sent after it. One position can also cover stale and
stored records. Discarding the rows would therefore store a legitimate repeat twice.

The id's reservation at the source's partitions was considered as evidence, by reading. It is missing for a stale id, but the first request
from sequence 0 creates it, so it exists wherever input was already skipped. A probe also answers alike for a reserved and an unknown id.
A check before that first request would need a new field in the response, and was not built.

**Second fix.** After `cluster finalize`, the relay of such a source keeps a second request history (`StalePositionGuard`), which starts empty. A repeat that
begins before that history gets `unverifiable_repeat`, with the cause and the remedies. Refusing every repeat was rejected, since it would refuse each retry after a timeout.

**Cost,** for such sources only. The history's checksums are computed and stored twice (not measured). A legitimate repeat needs `replay=true` if its records
precede the finalization or the retained history, or its id was archived.

**Still open.** The positions remain. An empty body returns the stale count, and a repeat is skipped before `cluster finalize` or with `replay=true`.
`status` names each such source, also if its positions are correct.
Two remedies passed on real processes after an upgrade from 72fef351, with 1,000 of 1,000 records: a new producer id, and removing and adding the source
once more. The second also ends the warning.

**Test.** `ReaddedSourceTest`, for the second fix `sourceReaddedByThePreviousReleaseRefusesOnlyRepeatsOfEarlierRecords`. `sourceReaddedByThePreviousReleaseForgetsItsHttpPositions` is expected to fail.
