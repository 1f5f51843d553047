# The channel type rules

The checker must reject every job in which a consumer can see an order or a repeat that it does not tolerate, and still
accept the fleet job. That job is the hard case: its ledger merges all trucks of a customer in any interleaving, yet each
truck's lines must stay in order. These choices were settled by counterexamples, not by measurements.

## Starting points

Hydro carries ordering and retries as two independent type parameters, lets both weaken freely, and admits a fold on a
weak stream if the fold is commutative or idempotent. We kept all of that. Data-trace types put the key into the type,
which we also kept. We dropped Hydro's unchecked assumptions: a wrong one would be a wrong invoice.

## Ordering

| Option | Result |
|---|---|
| A flag, ordered or not | Accepts truck order for a fold by customer |
| One key; rekeying gives unordered | Sound, but the channel into the ledger is then unordered. The runtime and the testkit may swap one truck's charges, which the billing sink forbids |
| **A set of keys: records that agree on all of them stay in order** | Partitioning by `customerId` turns `(truckId)` into `(customerId, truckId)`, exactly the ledger's need. Subtyping is set inclusion |

A set also explains why rekeying back restores nothing: keys are only ever added. A merge of two channels is unordered
even if both are ordered, because they may hold the same key. The merge of one channel's 300 senders needs no rule, since
partitioning makes their keys disjoint.

Keys compare by name, and no type checker can see that a lambda rewrote the key field. So the planner fuses into a keyed
stage only over an ordered channel, where the job has promised an unchanged key, and the runtime checks that promise.
Fusing over unordered channels too would save a shuffle, but a job that changes its key would then run unfused and fail
fused.

## Delivery

At-least-once means that any earlier record may repeat, because replay resends a suffix: `a b c b c`. Under the weaker
reading, adjacent repeats only, "skip if equal to the previous record" would count as deduplication and give five records
here. `deduplicate` therefore needs an increasing identifier.

A commutative sum was first typed as unordered output, like its input. Then no reader can tell which running total is the
latest. The stage checkpoints before it releases output, which is the whole price of `commitArrivalOrder`, so its output
is key-ordered. An idempotent aggregate emits only changes; a repeat changes nothing, so its output is exactly-once.

## What javac checks

| Option | Result |
|---|---|
| The key as a type parameter too | `truckId` and `customerId` are both text, so each key would need a marker class, and every flow a fourth parameter |
| `process` available only on ordered flows | Java cannot constrain a method on its class's type arguments; it would take four flow classes |
| **A `Guarantee<O, D>` argument** | One flow class. javac checks ordered against unordered and the delivery; the graph checker checks keys |

An undeclared channel takes its consumer's requirement, not the strongest available type. Otherwise the `alerts` channel
would pay for order and durable positions merely because `parse` could offer them.

## Windows without watermarks

A watermark is a minimum over all senders, so one paused sender would stall every window. Each key's own records close its
windows, and a wall-clock timeout closes the last one. A record that is too old gets a result of its own: dropping it,
the usual default, would lose data silently.

One timestamp a year ahead then made every later record of its key late.

| Option | Result |
|---|---|
| Compare with the cluster's time | Fails for a backfill, and for times that are counters |
| Aggregate late records in a second open window | Delays their results by up to the idle timeout |
| Go back at any earlier record | One straggler after an ordinary gap splits a good window |
| **Go back once the records within a jump are as many as those beyond it** | Chosen; a step back of under an hour needs two more. `Window.Trigger` gets no new constant, since it is part of users' stored schemas |

## What a type does not show

Three accepted jobs gave wrong results: `deduplicate` behind `commitArrivalOrder` passed 1,280 of 10,000 records; a `coProcess` of
one source's even and odd records gave 1 3 5 7 9 0 2 4 6 8; and a `lookupJoin` on repeats billed one trip 50 and 100. Each needs a
fact about a channel's ancestry. A further type parameter would have broken every job's source, so `LineageChecker` infers these facts.

The rules are conservative. A ledger that numbers its lines behind an order of arrival could be deduplicated by that number, but
the checker cannot tell it from a stage that forwards the source's identifiers. `reorder` serves there. Typing the output of such a
`coProcess` as unordered was not enough either: a lookup into an unordered sink would still use the wrong price.

`RandomGraphTest` wires 13 kinds of step at random, and runs every accepted graph fused and unfused.

## Fused and unfused stages agree

| Difference | Now |
|---|---|
| A reused list reached a fused stage with its last content | Records with mutable parts are copied by their structure. Encoding on every fused edge would cost immutable records too |
| A key from another field than the source's failed fused, and was reordered unfused | The sender checks that the key belongs to its partition. Where explicit counts merge upstream partitions, each record carries its original partition. Rejecting such plans would have refused correct jobs. A key name with two schemas cannot be checked, and is rejected |
| A record that cannot be encoded passed a fused channel | `Codec.checkValue` finds nulls and unpaired surrogates and bounds the size, without encoding. Jobs that version 0.1.0 deployed are exempt, since they would otherwise be suspended; their stored channel records have no origin either |
| A throwing key selector rolled back the upstream stage when unfused | The record is passed on, and fails in its own stage |
| Latin-1 `Müller` and `Möller` became one `String` | Invalid bytes decode to distinct surrogates, and such a key is an error. A throwing `Text.toString` would have suspended deployed jobs that copy bad lines to a sink; refusing U+FFFD would have refused valid keys |
