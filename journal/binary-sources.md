# Binary sources

## Problem

`kafka-source` dropped keys, so 5,979 of 300,000 Protobuf records of a topic keyed by truck were reordered. Event time needed each gateway in one Kafka partition.

## Design

A record is a `BinaryRecord`, and the source's key rule reads the routing key from it. Producers, relays, resume tokens and the connector's numbering therefore did not change, and any other entry point only has to encode that record.
For event time the routing key is the input partition, so one task sees a partition's whole sequence, and the stage that follows producers works as it is.

| An added partition | Consequence |
|---|---|
| The job registers it at its first record | Other tasks may have closed its period by then. A task without a partition has also sent its last mark |
| The connector registers it before it sends more | Its first mark would be the present mark of whichever task gets it, so lateness would depend on timing |
| **The job declares the count, and the connector stops at another** | An upgrade is needed, whose existing check refuses a time that is already complete. Nothing is lost meanwhile |

The connector already described the topic after each poll, so the check costs no request. It relies on the broker that answers; one whose metadata lags delays it by that lag.

An idle timeout for partitions was rejected: a stalled connector and a silent partition look the same to the job. A mark is a record with a reserved key, so it needs no change of the application's schema.

## Checks

`BinaryInvoicingTest` runs the invoicing example on real processes, with a broker and a mock toll service: a backlog of 35 days, a killed node, an added partition, and exact invoices.
It passes with 40 trucks and, with `-Dgtflow.truckCount=200`, with 75,600 positions.
Half of the simulation's event-time runs have a binary source.

## Not done

- The simulation has no source that is keyed by the record's key, and no deletions. Only the testkit covers those.
- The key rule decodes a whole record to route it. A network port with a CPU budget should read the key in place.
- The throughput of a binary source has not been measured.
- Kafka headers are not passed. `send` and HTTP cannot feed a binary source.
