# Recipes of the manual that failed

A model ran the manual's commands from the unpacked archive, with Kafka, PostgreSQL and an S3 server.

| How it showed | Cause | Fix and test |
|---|---|---|
| A founding server that restarted with `role=worker` exited | Its `servers` lists it, which a worker's must not | The recipe and the error name the two further settings; `NodeConfigTest` |
| After the full-stop upgrade from 1b45a35, the feature level stayed 2, so the fixes that need level 3 were off | Only the rolling upgrade named `cluster finalize` | The recipe has that step |
| The archive's links to the journal led nowhere | It had neither the journal nor the changelog | It has both; `containsEveryFileThatTheManualLinksTo` |
| `InterfaceAudit` threw `ClassCastException` on a cluster with TLS | Netty prefers BoringSSL, but the JDK's HTTP client needs the JDK's context | It selects that provider; `RetryingHttpClientTest` |
| Figures of earlier commits were called "this version" or had no revision, and some of 1b45a35 were attributed to 0.1.0 | The pages outlived their commits, and every revision has that Maven version | They name their commits |
