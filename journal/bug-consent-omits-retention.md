# The list of deletions omitted a shortened retention

**Found by** an independent model tester of reconfiguration.

**Symptom.** An upgrade removed an unused state and had a mistyped retention. The prompt named only the state, and confirming it
emptied the sink.

**Cause.** The schema's losses were reported before the retention was checked, and the consent skipped both checks.

**Fix.** One refusal lists both.

**Test.** `SchemaChangeTest.listsAShortenedRetentionBesideOtherLosses`.
