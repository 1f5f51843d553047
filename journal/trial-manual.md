# A trial of the manual

On 10 January 2027, a first-time user followed the README and the guides on four shared cores, without reading the source. The clone was revision 7da3838c, and the archive 9873f637. Each time is one run. No record was lost or wrong through a fault of gtflow.

## A job with large state

The job runs `deduplicateWithin`, and keeps 200 hours of each card's purchases in an `OrderedMapState`. Three nodes with 192 MiB of heap held about 615 MiB of state. The controller was killed during the `send`. An independent model checked 3,900,000 results in each key's order, 128,665 duplicates and 19,500 too-old records.

| Start | Build | `send` | Output |
|---|---|---|---|
| Fresh clone | 23 s | 70 s | Exact, in the second run; see finding 1 |
| Archive alone | 158 s, beside a load | 88 s | Exact |

The first guide took one minute. The archive has Javadoc and source jars for the API, client and testkit.

## Other commands

| Trial | Result |
|---|---|
| Revoking a gateway's token | Its `send` ended within 2 s |
| A planted 5 ms sleep | Named as `blocked`; 3 tasks split into 12 within 15 s |
| Reader group with a killed member; restore from a directory and S3; `salvage` | 200,003 records each |
| With TLS and live input: add, drain and remove nodes, replace a disk | 12,400 records exact |
| Replacing the tokens and certificate | 40 s |
| Kafka source and sink, Iceberg replay | Equal to the originals |
| PostgreSQL sink | All 1,958 rows |
| State queries and corrections, chained jobs, `kcat`, upgrades, dead letters | As documented |
| Ten million keys; `demo`; `KubernetesTest` | Passed in 29, 33 and 381 s |
| `bench --latency 20ms`, reduced to 200,000 events/s | Exact; billing p99 91 ms |
| `mvn verify` | Stopped after 16 minutes in module 27 of 29; 2,009 tests, 15 skipped, no failure |

## Findings

1. Only the Javadoc says that `forEachInRange` includes both bounds. The user assumed otherwise, and the job computed 900,000 wrong results.
2. A client with a replaced certificate prints only `General OpenSslEngine problem`.
3. Connectors follow forever, so the guides' consecutive commands need `--until-end`. No guide gives the fleet job input.
4. `status` briefly shows a finished producer as 25 s behind, and blames `state` just after a split.
5. With only a loopback interface, client commands print a `MacAddressUtil` warning.
6. The manual omits `RecordFormat`'s package and the duration of `mvn verify`. It attributes extra disk space only to migrations and splits, but 495 MiB of state took 3.0 GB during loading, including sinks.

## Not run

The systemd installation, the image build, `helm install` and `upgrade` outside `KubernetesTest`, a version upgrade, schema migrations, aborting an unfinished change, turning a server into a worker, the web page, the Java client examples and PyIceberg.
