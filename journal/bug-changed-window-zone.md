# A changed time zone split open windows

**Found by** an independent model tester of the operator's tools.

**Symptom.** An upgrade changed the zone of `ofMonths` in mid-January. A customer got two January invoices, 100 and 400, instead of 500.

**Cause.** Accumulators are stored by their windows' bounds, and nothing compared those with the new definition.

**Fix.** The new tasks check the bounds of every open window, and refuse the upgrade if the new definition lacks one. An accumulator cannot be divided among other windows, so `--allow-regrouping`
leaves that decision to the user. Comparing definitions instead would refuse `UTC` to `Z`. The check reads all accumulators once in each upgrade, and needs `cluster finalize`.

**Test.** `EventTimeUpgradeTest.refusesAnotherTimeZoneForOpenWindows`.
