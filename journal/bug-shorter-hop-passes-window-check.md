# A shorter hop passed the check of windows

**Found by** a model reviewer of that check.

**Symptom.** An upgrade halved the hop, and the added windows lacked the earlier events: 400 instead of 500. Conversely, after one allowed change every later upgrade was refused until the old windows had closed.

**Cause.** The check compared only the open windows with the new definition. They show neither their hop nor whether their difference was already allowed.

**Fix.** Each task checkpoints a hash of each stage's definition and of its overlap (`WindowDefinitions`). An equal definition passes without reading any window, and another overlap is refused if a window is open.

**Test.** `EventTimeUpgradeTest.refusesAShorterHopForOpenWindows` and `anAllowedChangeOfWindowsIsNotRefusedAgain`.
