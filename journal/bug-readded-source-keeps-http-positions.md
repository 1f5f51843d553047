# A source that was added again kept its HTTP positions

**Found by** an independent model tester of reconfiguration.

**Symptom.** A stopped job lost a source in one upgrade and regained it in the next. Reloaded input got 200, and nothing was
stored.

**Cause.** Relays outlive migrations, and their checkpoint sections were named by the source alone. They forgot a removed source
only through a snapshot, which a stopped relay never writes.

**Fix.** The job's definition records a source that is added again, at format level 3, and its sections get new names. Before
`cluster finalize`, such an upgrade of a stopped job is refused. Forcing the snapshot was rejected: the trim that follows it is
not durable at once, so the old sections could return.

**Open: sources that 72fef351 added again.** An independent model reviewer showed that their positions stay stale after `cluster finalize`.
The definition identifies such a source, but not whether its relays ran in between. A relay's row has a count and a checksum, and no
generation: 1,000 lines sent before the removal leave the same row as the same lines sent after it. One position can also cover stale and
stored records. Discarding the rows would therefore store a legitimate repeat twice.

The id's reservation at the source's partitions was considered as evidence, by reading. It is missing for a stale id, but the first request
from sequence 0 creates it, so it exists wherever input was already skipped. A probe also answers alike for a reserved and an unknown id.
A check before that first request would need a new field in the response, and was not built.

An identical repeat thus still gets 200, and a different body gets `input_mismatch`. `status` names each such source, also if its positions are correct.
Two remedies passed on real processes after an upgrade from 72fef351, with 1,000 of 1,000 records: a new producer id, and removing and adding the source
once more. The second also ends the warning.

**Test.** `ReaddedSourceTest`. `sourceReaddedByThePreviousReleaseForgetsItsHttpPositions` is expected to fail.
