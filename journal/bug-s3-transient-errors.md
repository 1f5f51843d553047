# Backups gave up on S3's transient errors

**Found by** a model that turned public bug reports of similar systems into test cases.

The requests were compared with S3's API model and retry rules as botocore 1.43 ships them, and with the client library's code. Nothing ran against Amazon S3 itself.

| Mismatch | Fix |
|---|---|
| `RequestTimeout`, `BadDigest` and `IncompleteBody` have status 400, and `OperationAborted` 409. The library's retry condition was a set of statuses | `S3Store` repeats by status or error code |
| Eight attempts lasted 13 s, which a `SlowDown` outlasts | A store that answers is asked for 5 minutes, with jitter. Failed connections keep the 13 s, so a wrong endpoint still fails soon |
| Object Lock requires a checksum header | Each upload has `Content-MD5`, which compatible stores know too |
| A listing with status 200 may be invalid XML | It is repeated |
| The library dropped a body without `Content-Length` or chunks, which HTTP permits | The body is read as a stream. A truncated object still fails its checksum |

The AWS SDK has the first four built in. It was not taken, because all five fixes are about 60 lines, and it would replace one small jar by many.

**Test.** `S3TransportTest`.
