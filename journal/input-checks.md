# Input that was acknowledged but misread

A model followed the manual with the commands, `curl` and the connectors, and varied what it sent. 57 variants of a small
payments file (line ends, separators, titles, number formats) each gave the clean file's balances, the balances of the changed
lines, or a dead letter. The defects were in what surrounds the lines:

| Input | Before | Now |
|---|---|---|
| Producer ids `%FF` and `%FE`, or a non-ASCII id in the C locale | Each invalid byte became U+FFFD, so both were one producer, and one's records counted as the other's repeats | Refused. Keeping the raw bytes would have changed the stored format |
| `Content-Encoding: gzip` | 200, with the compressed bytes stored as a line | 415. Decompressing would need a second size limit |
| `curl -F` | 200, with the part headers stored as lines | 415 |
| `?Cursor=` | Ignored, so the read began again at the oldest record | Names match in any letter case |
| A cursor file with a byte order mark | Refused as invalid Base64 | Read |
| SIGTERM while the consumer of `read` is blocked | An inexact cursor, silently | A warning. Waiting would make `read` ignore the signal |

## Repeats over HTTP

A relay compared a body only where it covered a whole earlier request, so 60 new lines at the number of an earlier request of 100 got 200
and were dropped. Verifying a range needs the running checksum at both of its ends.

| Option | Verdict |
|---|---|
| Refuse every overlap that does not end on a request boundary | No. A client that halves its batch after a timeout sends a true repeat |
| A checksum for every record of each producer's last eight requests | No. That is up to 128 MiB for one producer |
| Boundaries of eight requests, and per-record checksums in one 2 MiB queue for each relay, of which a producer gets a quarter | Chosen. Anything else is `unverifiable_repeat` |

## Cursors and pipes

A write to a pipe succeeds once the kernel has buffered it. Waiting until the pipe is drained would not help, since a consumer such as `psql`
reads everything and can then fail. Only its exit code tells, hence `--exec`. A following `read` into a pipe still runs, but leaves its
progress in a second file, and the next run refuses to guess.

For an output file, truncating to the length at the saved cursor would be cheapest, but would delete what another process has appended since.
Each chunk is therefore journaled first, which writes it twice, and recovery changes the file only where it equals the journal.

## Resuming `send` without an id

| Option | Verdict |
|---|---|
| An id from the path, size and modification time, with a run number | No. Every finished run would stay in the cluster for good, and a file that has grown would be sent twice |
| A random id in a locked local file, deleted on success | Chosen. The cluster's checksums decide whether the file is unchanged, which is safe because a mismatch stores nothing |

## Tests for earlier fixes

Each test was run with its fix reverted, and failed.

| Fix | Test |
|---|---|
| A failed directory sync is repeated; an unsynced rename is fatal | `FileDiskTest` |
| A recent verdict is reused | `ProberTest` |
| A reader starts with small fetches | `ReaderProtocolTest`, whose in-memory log had ignored `maxBytes` |
| Concurrent table creation; a paused connector's lock | `PostgresqlConnectorTest` |
| The state topic's replicas; the second ownership check | `KafkaInstanceTest`, on two brokers |

The exception is the TLS handshake timer. `TlsFailureTest` reports a paused peer as unreachable even with Netty's timer on, since
both timers have the same duration and the connection's own reported first. `SocketNetworkTest` therefore checks the handler's setting.
