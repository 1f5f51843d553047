# Running MicroRaft with 3 to 1,000 voters

The project has since [replaced the library](raft-core.md). The order of candidates described here remains.

Every server votes, so the controller is available exactly when a majority of machines is. It must reassign a killed
leader's tasks within 300 ms among 3 servers, elect a leader among 1,000 one-core machines, and replay from a seed.
Figures are simulated time unless stated: 0.1-0.7 ms one way, and for large groups 225 us per frame sent and 150 us per
frame received, as measured on one-core virtual machines. They exclude connection set-up and JIT compilation.

## Elections

| Option | Result |
|---|---|
| MicroRaft 0.9's timers | Heartbeats and timeouts are whole seconds, and a follower refuses every vote until its timeout has passed (leader stickiness), so a kill costs at least 1 s. All voters stand at once: a prototype with 1,001 voters and a 5 s timeout took 8.7-9.4 s and about 4 million messages per election |
| Scale MicroRaft's clock and delays | Not built. It shortens the timeout, but cannot react to a reset or order the candidates |
| **Disable its timers; `ElectionTimer` decides** | Kill of the leader until its tasks have new owners: 40-50 ms with 3 or 5 servers (10 seeds), 2.7 s with 1,000. Starting 1,000 servers takes 57,000 frames, registration included |

Voters stand in a common order, one in the first slot and twice as many in each further one, so a dead prefix of the
order costs logarithmic time. A voter that grants a pre-vote postpones its own turn. Stickiness stays, because it stops
one voter with a broken connection from deposing a healthy leader; MicroRaft's clock stands still and jumps when a voter
gives its leader up. The price is a dependence on public methods of `RaftNodeImpl`, so an upgrade of the library needs a
review of `ElectionTimer` and `RaftGroup`.

## A deadlock in the library

60 seeds of `RandomFaultTest` passed. Of 5,000, four never elected a leader from a healed bare majority.
`PreVoteResponseHandler` ignores the term of a refusal. When the voter with the longest log is two terms behind, it is
refused for its term and all others for their logs, for ever. `ElectionTimer` now adopts the term, and the four seeds
are a regression test; 30,000 seeds then passed. Three more mismatches came from reading the source:

- An exception in the state machine is logged and the entry counts as applied. Ours halts the node.
- Restoring dereferences the store before it is set if the local voter is an initial member but not in the snapshot.
  We pass the snapshot's members as the initial ones.
- Leadership transfer blocks commits until a timer ends it. We send the trigger message directly.

## Syncing off the main loop

MicroRaft's store interface blocks. Running Raft on a thread of its own would add two wake-ups to each of the leader's
1,300 messages a second. Instead a task's changes are written as one record, and its messages and all later tasks wait
for the sync. The leader's and the followers' syncs are then serial, which is irrelevant at this commit rate. A voter
with a full disk simply falls silent, is replaced as leader, and follows the metadata as a worker does.

## Size

`ScaleTest` with `-DvoterCount=1000`, 1,000 tasks, starts spread over 10 s, one seed: all registered after 13.5 s; the
leader is busy 25% of the time at a 1.5 s heartbeat; after a silent loss of the leader and 45% of the machines, all
tasks have live owners after 18.1 s. Twelve of those seconds are two failure timeouts in sequence, the followers' and
then the new leader's.

With connections that cost each end 3 ms and take up to 3 s to open, three seeds gave 15.7-16.2 s to start, 3.6-6.7 s
for a killed leader and 15.4-17.9 s for 45%. Those runs include four precautions that were added together, from
reasoning rather than from an observed failure, so none has a figure of its own: the next four candidates stay connected
to all servers; a candidate withdraws for an earlier one; relays are chosen among connected peers; and the leader counts
a server's silence only up to the time at which a quorum last responded. [broken-links.md](broken-links.md#the-last-miss)
has the later changes to the order and number of candidates.

## Slow disks

With every sync taking up to 1 s, a failover among 5 servers took 20.4 s: candidates gave up before the votes were
durable, and doubling the round caught up too slowly. A round now also includes four times the voter's own recent write
time, and ten seeds stay below 15 s.
