# The interval join

**Which time a result gets.** Three choices were considered for a left record at t and a match at r:

| Time | Needs | Effect on invoices |
|---|---|---|
| The later of t and r | Nothing for an inner join | A purchase at 23:55 on the 31st moves into the next month if its position is from 00:02 |
| The end of the interval | Nothing: that is a timer's time | Every purchase of the last minutes moves |
| t | The stage's marks must lag by `after` | None |

The last was chosen. `WindowSpec` carries the interval, so `MarkTracker` delays the marks, and an upgrade that changes the interval is refused like a changed window.
The price is that a match waits until its left record's whole interval is complete.

**State.** `SortingOperator` delivers both inputs in time order, so two lists suffice. Right records leave the head once no waiting or future left record can match them.

**Checks.** The event-time simulation draws a left join against a batch computation. Without the delay of the marks, 2 of 12 seeds failed. Its check of timeliness allows
each sink the delays of all joins up to its step, which is more than a sink that no join feeds needs.

**Speed.** `bench/event-time D interval` makes each record a key of its own, which is the worst case. One run at 50,000 records/s, on cores that were shared with other tests,
took 35 µs of CPU for each record, and closed a period of 250,000 keys after 19 s. The as-of join, on 1,000 keys, took 5 µs there. A later run on busy cores took 28 µs, of which the JIT compiler had nearly half. The tasks' profile is flat: 23% flushes, 11% sections,
33% timers and their callbacks, and 20% input. Each record inserts, logs, flushes and deletes a key. The
join has not been timed with few keys.
