# read --since omitted records after a restart with wrong clocks

**Found by** an independent model tester of the core.

**Symptom.** `read --since T` returned none of 100 records that were committed after T, and exited with 0. Either all servers had restarted with clocks
30 minutes ahead, which were then corrected; or two of three had restarted, one of them with a clock 25 s behind.

**Cause.** T was converted to the steady time with the present offset. The correction had lowered that offset after the commit, and the provisional time of the second case was that of the slow clock.

**Fix.** From format level 3 on, the metadata keeps the steps of the time of day, and T means its first occurrence. While the time is provisional, T is also moved back by
the distance to the latest clock that no majority contradicts. The cost: after a backward step, a time that occurred twice returns the records since its first occurrence.

Each such restart had also added its error to the age of all records, so that retention deleted them early. [The correction now takes that back](bug-retention-stopped-after-backward-step.md). Until the correction,
fast clocks are indistinguishable from an outage, and records can still expire up to an hour early.

The first version kept only backward steps. A step of a year that was undone then made `--since` return everything for a year, so the second deleted periods that lie wholly in the future.
An independent model reviewer found two more omissions:

- **A second error.** Clocks that were a day behind for 12 s deleted every correct period. A query now only skips a period that starts after both T and the present.
- **A restore into another cluster.** The steps were not in the backup. They are now part of the job's `SinkClock`, through any number of restores.

A further model review found that skipping a period still omitted its records if T preceded it and the clocks were behind T: before the first reading, or within a long outage.
A period is now skipped only if T lies between the start of a later period and the present (plus 5 s for the client's clock). Then the stored readings are the same whether that period's clocks were fast or the present ones are slow,
and T is taken to be the later period's time. Otherwise the period's records are included. The cost: after fast clocks were corrected, a T in the future returns the records since that error, until the wrong time has passed.

An independent model reviewer showed two more omissions on real processes, both also in 72fef351:

- **A full restart undoes a backward step.** The correction counted as an outage, and T mapped into that outage, after the records that were committed while the clocks were slow.
  A T before the end of an outage now moves back by the earlier backward steps, at most by the outage's duration. A restart with clocks behind the last recorded reading is a step of unknown size, so every later outage is deducted in full.
  The job's `SinkClock` now carries the outages through backups (format level 3).
- **A full restart with slow clocks.** The steady time continues from the last recorded reading, which is up to 10 minutes old, so the records of that interval lay beyond their period's end.
  A period now extends to 20 minutes after the last reading before a restart; the second 10 minutes allow for a late commit of the next reading.

The cost: after any backward step, even one that corrected fast clocks, a T before a later outage can return older records, by at most the counted outages after T (an hour each).
A T up to 20 minutes after a restart can do so by the size of a backward step that follows the restart. Retention is unchanged.

**Remaining cases**, from reading. Records committed while all clocks were slow can be omitted until the clocks are corrected, and also afterwards if one restart began the error without a visible step and another ended it:
the stored readings are then those of two restarts with correct clocks. Before `cluster finalize`, no steps or outages are stored.

**Test.** `TimeCursorTest`.
