# `reorder` threw within `maxLookahead`

**Found by** three independent model testers, of inputs, histories and event time.

**Symptom.** Records that were shuffled within blocks of 10 suspended a stage with `maxLookahead` 10. With dead letters, the first false failure made a real gap, and 2,105 of 20,000 records arrived.

**Cause.** The lookahead was measured from the next number to emit. That number lags behind the first missing one while a yielded release waits for its resumption.

**Fix.** Before it refuses or skips, the stage emits as many stored consecutive records as the new one needs. Releasing all of them would have ended the yielding. The `held` output gets a record only behind a gap, or behind more than 4,096 stored records, which bounds the search.

**Test.** `LibraryOperatorsTest.reorderMeasuresItsLookaheadFromTheFirstMissingSequence`.
