# Sending rows to PostgreSQL

Timing each interface on the same 2,940,000 `billing` records showed one outlier: `postgresql-sink` took 17 s, HTTP 2 s and
`read` 3.5 s. `psql` loaded the same rows with `COPY` in 2.3 s. Everything shared four cores of a busy machine, with PostgreSQL 15.

The first guess was the simple query mode, which `78b6178` chose so that a paused connector holds no lock. It was wrong:
18.2 s against 16.6 s in the extended mode, one run each. The server's time for one statement of 80,000 rows, as the median of
five in `psql`, showed the cause:

| Statement | ms | Outcome |
|---|---|---|
| `json_to_recordset` of one JSON array | 355 | The original design |
| `unnest` of one `text[]` per column, then a cast | 183 | Slower, and a cast to `varchar(n)` truncates silently |
| **`unnest` of one typed array per column** | 148 | Chosen. The array has the column's type without modifiers, so the assignment checks lengths |
| `COPY` | 59 | Not built. It spans several messages, so a paused connector's uncommitted rows would block its successor at a unique index |

With arrays, and with the next transaction encoded while one commits (`64e8213`), the command took 8.0 and 8.1 s against 17.3 and
17.4 s, alternately, and the tables had equal checksums. By the table above, arrays account for about 7.6 s of the 9.3 s; the overlap
was not timed by itself. It gave `kafka-sink` nothing (7.6 s against 7.7 s), which uses about twice as much CPU time as wall time.

Arrays, composites and `json` columns still pass through `json_to_record`, one value at a time, because its conversions are
what existing tables rely on. The connector now parses the records' JSON itself, and at first inherited Jackson's limit of 50,000
characters for a field name, which a map key can exceed (`00fb035`).

## Trials with PgBouncer, a replica and a repartitioning

| Trial | Result before | Change |
|---|---|---|
| Failover to an asynchronous replica behind PgBouncer, while the sink is idle | 100 of 200 rows, until the next record arrived | The cursor row is checked after 5 idle seconds |
| `statement_timeout` of 30 ms, 1,000,000 records | Exit code 1 after 17,172 rows, because halving ended at one batch | The reader cuts batches to the transaction's size |
| Latin-1 `Müller` and `Möller` as values | Equal in the JSON from which rows are built | `postgresql-sink` stops, as at U+0000. JSON first kept U+FFFD, since parsers may refuse unpaired surrogates. That merged keys for every other reader, so it now escapes each invalid byte |
| `12.34` in a `money` column with `lc_monetary=de_DE` | 1.234,00 € | Such a locale is refused for that type |
| A view of an `UNLOGGED` table | Accepted | The check follows views and inheritance |
| `kafka-sink` without a key, the job repartitioned from 2 to 5 | 6 of 10 keys out of order | Such records go to partition 0 |

The connector cannot compute a sink's key, which is job code. Stopping at a repartitioning until consumers have caught up would have kept their
parallelism, but a later reader of the whole topic would still get the wrong order.
