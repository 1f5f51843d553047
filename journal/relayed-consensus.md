# Relayed consensus

## Problem

Every server votes, and the leader addressed each one. Among 1,000 one-core machines a broadcast and its replies took 375 ms
of the leader, so the heartbeat was 1.5 s and the failure timeout 6 s. Nine servers kept 1,000 connections each, and on the
real network those were the ones that lost links.

## Options

| Option | Assessment |
|---|---|
| A committee of voters | 89 of 1,000 lose their majority in about one of six random 45% failures |
| Any member of a group as its relay | With 45% silent, a candidate needs four or more relays for each of 32 groups. Opening those connections takes seconds, so a few standing candidates would have to keep about 200 each, and no other server could take over quickly |
| **A grid** | Every server keeps 62 connections, and reaches each member of another row through one of its own. Any server can lead, and no retry needs a new connection |

Only the grid was built. For relays to work, all followers must get the same request, so the leader broadcasts each entry once
without regard to their progress, and sends catch-ups only to those that reject it. Silent followers therefore cost no entries.

## Results

Simulated, with 375 µs for each frame, and 10 ms at each end and up to 3 s for a connection. The earlier figures are from
[controller-raft.md](controller-raft.md#size), with 3 ms for a connection. They include the reassignment of tasks, whereas the new ones,
from `RelayedRaftTest` with seeds 0 to 11, end at the first commit.

| 1,000 voters | Direct | Grid |
|---|---|---|
| All have the first commit, with starts spread over 10 s | 15.7-16.2 s | 12.0-13.0 s |
| The leader's frames a second, idle | 1,330 at a 1.5 s heartbeat | 128 at 0.5 s |
| Most connections of any server | 999 | 91-132 |
| The leader is killed | 3.6-6.7 s | 0.17-0.20 s |
| 45% fall silent, including the leader | 15.4-17.9 s | 2.35-2.92 s |

Only the leader's neighbors see its connections close. Relays pass that on, or the other voters would wait for the timeout.

## A wrong guess

A server whose neighbors have all failed is reached by a direct detour. After a bootstrap, some server had up to 243 connections, and
the candidates' detours seemed to be the cause. Limiting those to four for each heartbeat left up to 265: the server with the
connections was not a candidate but the first silent member of its row, which all candidates chose. Each now starts at another member.
