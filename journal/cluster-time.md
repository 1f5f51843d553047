# A time that no single clock decides

Blocks were stamped, and retention and timers evaluated, with the owner's wall clock. One clock that was 60 days off for 10 s
deleted minutes-old records under a 30-day retention. The options below were judged by reasoning; only the chosen ones were built.

## Whose time

| Option | Assessment |
|---|---|
| The leader's wall clock | One wrong clock still decides |
| A time on which a majority agree within a tolerance | Three servers without NTP never agree, and would never start |
| **Clamp the time between the m-th latest and the m-th earliest clock, m being a majority of all servers** | Chosen. It needs no tolerance, is the median when all report, and a minority can never push it beyond a correct clock |

A step waits until the disagreement has outlasted a report's lifetime. Otherwise clocks that are wrong one after another look
like a majority.

## Distribution

A time in a Raft entry or any pushed message has an unknown age: a paused node would adopt it 20 s late. So nodes ask, and the
round trip bounds the age. The request carries the wall clocks the other way, as offsets from the sender's cluster time, which no delay
distorts. With one relay for each 32 servers, a node makes one call every 2 s, and the leader of 1,000 servers answers about 62.

## Retention

The first design paused retention for a day after a large step, with a command to confirm the time. It has two holes: after
the day, records still look older by the step, and timestamps that must not decrease stay a year ahead after a majority was a year ahead for
seconds. Instead there are two times. The time of day steps; the *steady time*, which stamps blocks, does not. No pause and no command remain.

Only wall clocks can measure a full outage. The leader records both times every 10 minutes, and after a full restart the steady time
advances by at most an hour. The cost: records are kept longer by the rest of an outage, and a block's timestamp is then not
the time of day. Seeking by time would need the list of steps.

## Retention across a repartitioning

A retired partition never filled its last block, so those records outlived newer ones of the same keys: a new reader got records
0 to 99, then 30,000 onward. Retired tasks now still checkpoint, and delete everything once their last write has expired, which is
before their successors delete anything. A reader that has returned a record starts later generations at offset 0, so a race is
reported as `cursor_trimmed`. Having the reader probe all generations first would have needed no stored state, but would have left the expired records readable by cursor.
