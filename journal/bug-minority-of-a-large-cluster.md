# Above 90 machines, not every minority could fail

**Found by** a review of the manual.

**Symptom.** In a simulated cluster of 99 servers, 49 members of one stripe were destroyed. The job never continued, and its acknowledged record was gone.

**Cause.** Sets of members were 64-bit masks, so a stripe had at most 64 members, and tolerated 44.

**Fix.** The masks are bit sets, and stripes grow with the cluster at the same fourfold storage cost, up to the 256 rows of GF(256).
That covers any minority of 354 machines. Wider stripes repeat rows, so `max.fault.tolerance=499` covers any minority of 1,000, at 11.9 bytes per byte.
No scheme avoids wide writes: if fewer than 500 machines hold an entry, those are a minority whose loss destroys it.

A leader of an earlier release would adopt a setting above 44 without widening its stripes, and stop every write. The excess is therefore a separate component of format level 3.

**Test.** `WideStripeTest`, `StripeGroupPlannerTest`, `ReedSolomonTest`.
