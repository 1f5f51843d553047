# An upgrade back to the deployed values succeeded, and the wrong one then committed

**Found by** an independent model tester of the operator's tools.

**Symptom.** An operator interrupted `--param rate=120`, and ran `--param rate=12`, the deployed value. That exited with 0. The first upgrade committed 15 s later, and billed 120.

**Cause.** A request that equalled the committed definition succeeded at once, as if it were its own repeat, without a look at unfinished changes.

**Fix.** Such a request is refused during another change, like any other. Otherwise it commits its operation id, which cancels an upgrade that is still being checked or stored, and identifies a repeat.

**Test.** The two `upgradeToTheDeployedSettings` tests of `ReconfigurationTest`.
