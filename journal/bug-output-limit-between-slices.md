# A large batch exceeded a channel's memory limit

**Found by** the cluster simulation, with seeds 5001524 and 5001789 of revision 72fef351.

**Symptom.** After a restore, producers sent all their input again at once, and a task retained 200 KB of output with a limit of 16 KiB.

**Cause.** The limit was checked only between slices of up to 1,024 records, each of which went to several channels. The restore only
supplied the large batch.

**Fix.** The limit is checked after each step, of at most 64 records.

**Test.** `OutputLimitTest`.
Seed 8002069 of the simulation, in which a restored task exceeded its memory bound, fails on 54e34a62, and passes there with this fix.
