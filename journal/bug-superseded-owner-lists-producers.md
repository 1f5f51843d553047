# `retire-producer --idle` retired an active producer, by a superseded owner's list

**Found by.** An independent model tester of the core.

**Symptom.** A client reached only an isolated server that had owned the source. `retire-producer --idle 1m` permanently retired a producer that
was sending to the majority, `--prefix` retired none, and `producers` printed stale counts.

**Cause.** The owner answered `ListProducersRequest` from its own table, whose entries it kept aging.

**Fix.** It first has a write quorum confirm its ownership. These requests were checked for the same mistake, by reading:

| Request | Effect of a stale answer | Decision |
|---|---|---|
| `ListProducersRequest`, `FindUnlistedProducers` | Wrong ids are listed and retired | Now confirmed |
| `FindOffset`, all three forms | A cursor far before the requested time; a cached page with trimmed records; a false gap | Now confirmed |
| `ReadRequest` below the end | [Trimmed records](bug-superseded-owner-serves-trimmed-records.md) | Now confirmed |
| `RelayRequest` that only repeats records | [A low `nextSequence`](bug-superseded-relay-answers-repeat.md) | Now confirmed |
| Other `RelayRequest`s, `BookmarkRequest`, `KeyImage.Request`, `FlushTask`, `GetWatermark`, a read to the end | Wrong positions or state | Already confirmed, directly or by a checkpoint |
| A follower's `ReadRequest` at the end | No records, which does not assert an end | [Confirmed while a checkpoint is in flight](bug-follower-gets-trimmed-checkpoint.md) |
| A repeated batch, trim, retirement or HTTP reservation | None: it reports a durable fact that is never undone | Unchanged |
| A producer's probe, repeated claim, close or release | None: the next claim, reservation or batch is checked again, and needs a checkpoint | Unchanged |
| `DrainTask`, `FindLastWrite` | None: the first names its epoch, and the second asks a stopped job | Unchanged |
| `FindJob`, `GetNextJobId` | A change of the wrong job | Already refresh the metadata |
| `RouteRequest`, `FindOwner` | A superseded owner's address, to which the rows above apply. A new client may also get the endpoints from before an upgrade | [Delayed](bug-stale-first-routes.md), but not refused, so that clients can connect without a leader |
| `GetStatus`, `CheckHealth` | Stale figures, marked as not connected | Unchanged |

**Cost.** One quorum round trip for each page of a listing. `producers` waits while there is no quorum.

**Test.** `SupersededOwnerTest`.
