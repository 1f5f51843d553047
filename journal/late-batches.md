# A source's tick and its producers' batches

**Problem.** On 400 machines, `segments` had a median latency of 480 ms. Half the linger, the ticks' phase of 100 ms and one commit add up to 360.

**Wrong guess:** that producers needed over 100 ms to reach 300 tasks, so that batches missed their tick. A task now counts its batches in each round, and delays a tick by up to half an interval until it has as many as in each of the two rounds before.

The timer that came with it showed the opposite. Batches arrived 37 ms *before* the round time, of which 20 are the producers' lead and the rest clock skew, and then waited 137 ms. Only in the first 20 s, on cold code, were they late.
The rounds also began at the round time, in the middle of the arrivals, so the count was noise: with and without the wait, the `billing` p99 was 1.0 s.

**Now** a round is the interval around its tick, and with relays the phase is 0. The wait replaces the margin, which only late batches needed. [The time table](full-size.md) has the result.

| Not built | Reason |
|---|---|
| Commit as soon as the round is complete | It would also remove the skew, but spreads the tick, and relays combine less |
| Producers shift their grid by the earliness that tasks report | The better answer for clocks that differ by over 100 ms, which now cost up to one interval |
