# Backups did not follow S3 redirects

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** `job backup` failed with `statusCode=307`. No release had this bug.

**Cause.** The new transport uses the HTTP client of the JDK, which follows no redirect by default.

**Fix.** The transport follows up to five redirects within one scheme, and sends credentials only to the same host and port. It does not use the policy of the
JDK, which fails at a 301 without a location and so would hide the error for a wrong region.

**Test.** `S3TransportTest.followsARedirectWithCredentialsOnlyOnTheSameHost`.
