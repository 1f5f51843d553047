# Records expired early after a restart had undone a backward clock step

**Found by** an independent model reviewer of [the fix for stopped retention](bug-retention-stopped-after-backward-step.md), by reading.

**Symptom.** In the simulation, all clocks were set back by 30 minutes, and all servers then restarted with correct clocks. Records with a retention of 10 minutes expired early.

**Cause.** The restart counted the 30 minutes as an outage, and only later backward steps were deducted from an outage. The deduction also used the present offset, so a forward step cancelled it.

**Fix.** An outage counts less by the greatest offset (time of day minus steady time) before its end minus the least one since. Requiring that a record is also old by its time of day was rejected:
that protects only records from before the step.

**Cost.** The step cannot be told from the correction of fast clocks that a real outage followed. After a backward step, records that live through outages therefore expire late, by at most the step and at most the time counted for those outages.

**Test.** `TimeCursorTest.restartThatUndoesABackwardStepExpiresNoRecordEarly` and `forwardStepDoesNotUndoACorrection`.
