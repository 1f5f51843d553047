# A server of 72fef351 started a migration in a mixed cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** With two of three servers upgraded, `--rename Method.DEBIT=CARD` succeeded, and totals of 200 became 100.

**Cause.** Only the server that receives the request [refuses such a migration](bug-migration-on-an-earlier-release.md), and the client chose one of the earlier release.

**Fix.** The client first sends `CheckUpgradeSupport`, which that release does not serve. If the server refuses it, the upgrade goes to any server that answers it.

**Limit.** A client of the earlier release, or a cluster without a reachable upgraded server, behaves as that release did. Refusing there would also refuse every harmless upgrade.

**Cost.** One more round trip for each upgrade.

**Test.** `AdminClientTest.anUpgradeGoesToTheOnlyServerOfThisRelease`.
