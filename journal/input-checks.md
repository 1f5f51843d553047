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
