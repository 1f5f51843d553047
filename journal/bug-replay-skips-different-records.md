# `replay=true` skipped different records without any error

**Found by.** A model that surveyed the documented limits.

**Symptom.** Different records under old sequence numbers were answered with 200, and later requests succeeded too.

**Cause.** Each request, and each slice of it, was compared on its own, which needs checksums at both of its ends.

**Fix.** A whole body is compared before any slice is skipped, and consecutive replays from a known position, such as 0, carry their checksum to the
next known one, where a difference gives `input_mismatch`. The earlier requests have had their 200 by then, and the carried checksum does not survive
a move of the relay. Refusing the first different request would need a checksum for every record ever sent, which no bounded state can hold; without
`replay=true`, all such requests are refused.

The proof: with more old requests than bits of state, two journals J and K leave the relay in one state. Let request `i` be the first in which they differ.

1. The producer has sent J, and replays request `i` of J. It must get 200.
2. The producer has sent K, and replays request `i` of J. It should be refused.

The relay's state and the request are equal. Keeping four bytes for each record instead would grow by 518 GB a day at the peak load.

**Test.** `RequestChecksumsTest.consecutiveReplaysAreComparedAtTheFirstKnownPosition` and
`BulkSubmissionsTest.replaySkipsNoSliceOfABodyThatCanBeCompared`.
