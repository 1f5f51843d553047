# Retention stopped for the length of a backward clock step

**Found by** an independent model reviewer of [the fix for `--since`](bug-since-after-wrong-clocks.md), which had caused it. No release had this bug.

**Symptom.** After clocks were set back by 30 minutes, new records with a retention of 10 s were still readable at an age of 60 s.

**Cause.** The cutoff was the first occurrence of the present time of day minus the retention. That lies before the step until the clock has caught up, so it also protected
records whose age no wrong clock had raised.

**Fix.** Only an outage of all nodes lets wall clocks add age. The first recorded time after one is marked, and the metadata keeps the last 64 outages. A record's age is its steady age, less the part of
each later outage by which the clocks have since been set back. Records that no outage followed ignore every step. The cost: a backward step cannot be told from the correction of an earlier restart,
so records that have lived through an outage can expire late by the time that it counted, which is at most an hour.

**Test.** `TimeCursorTest`.
