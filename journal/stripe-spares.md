# More spare members for wide checkpoint logs

**Problem.** On 400 machines, a quorum of 240 of 256 members took 160 ms. One relay hid 13 members, so it waited for nearly the slowest of 20 relays. When 10% of the servers failed, every log needed a new segment.

The tolerance is `w - k`, so lowering both keeps it, and costs bytes: `k` = 32 and `w` = 208 store a checkpoint eight times instead of four. Sink and state logs keep their shape, since they hold the bulk.

| One set of 400 machines, 10072298, seconds 50 to 82, one run each | `w` = 240 | `w` = 208 |
|---|---|---|
| Mean wait for half of the members; for the quorum, ms | 68; 112 | 75 to 87; 99 to 115 (three runs, which differed in other settings) |
| Median node, % of its core | 12.2 | 13.4 to 14.1 |
| `billing` p99, s | 0.9 | 0.9 to 1.1 |

**The expected gain in latency did not appear.** The quorum follows its first half sooner, but twice the bytes delay that half, because the relays' machines pay for each byte. With one relay for each cell, the p99 was 1.0 s against 1.4 s,
in runs that covered different seconds.

It is kept for failures. The longest latency when 10% of the servers were killed was 4.2, 5.5 and 3.1 s in three runs, against 4.5 and 5.3 s before, on other machines and revisions. So that gain is not proven either.

| Not built | Reason |
|---|---|
| `k` by the entry's length, so that large checkpoints keep the fourfold cost | A takeover would need each entry's length to know how many members prove its absence. It is the next step if 15 million events/s are bound by the relays' bytes |
| `w` = 220, `k` = 44 | Not measured. It still covers a tenth of the servers, with a third more bytes instead of twice |
