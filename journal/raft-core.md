# Replacing MicroRaft

[docs/internals/consensus.md](../docs/internals/consensus.md) describes the result, and [controller-raft.md](controller-raft.md) what preceded it.

## Problem

MicroRaft 0.9 commits with N/2 of an even N. That intersects every election quorum of the same voters, but not that of the
voters after one addition or removal. Isolating the leader as it appended a removal from four servers, and splitting the
cluster in halves as its successor won, lost acknowledged records in 10 of 10 seeds.

| Option | Assessment |
|---|---|
| Correct the quorum from outside | One more dependency on internals. The adapter already replaced the library's timers, clock, executor, store and leadership transfer, and worked around four of its defects |
| Another library | Not tried. A leader that addresses each follower by itself cannot share one request among a relay's followers |
| **An own core** | It replaces the library and most of the adapter, and was built around [relays](relayed-consensus.md) |

## Decisions

- **Joint consensus for every change.** Single changes would take 997 entries, each with the whole voter list, to grow from 3 to
  1,000. It also swaps a lost incarnation for its successor, and lets a leader remove itself, which used to hang when no
  undrained server could succeed it. Learners are not in the log: the next leader derives them from the metadata.
- **The leader syncs while its followers do.** That pays for the second file: a commit still takes two syncs in sequence.
- **Two files written in sequence, instead of a checksum in each sector.** A record that took effect is in both, and a crash tears
  only one, so invalid bytes at the end of both are corruption. Syncing them concurrently would lose that distinction.
- **A refused pre-vote is granted later**, when the voter loses its leader too. The earlier timer repeated the request instead,
  which with relays would be another broadcast.
- **A quorum of restarted voters waits one heartbeat for the rest.** A seconds-old copy of a disk looks intact, and together with
  a lagging server it is a majority that lacks a commit.
- **A server that restarts as a worker is removed.** Refusing the start would also leave a silent voter, three times over for
  an operator who follows the advice of `status` on three machines.

## The simulation

The invariant "final commit" checks at each commit that no voter without the entry could win an election. It finds an unsafe
commit without the further faults that would undo it. First failing seed for each bug of `control/check-mutations.sh`:

| Bug | Seed | Invariant |
|---|---|---|
| Half of the voters are a quorum | 0 | Leader completeness |
| A joint membership ignores the previous voters; changes overlap | 2; 1 | Final commit |
| An entry of an earlier term commits by count | 129 | Final commit |
| The leader counts its unsynced entry | 6 | Leader completeness |
| A reply; a vote request precedes the sync | 0; 2 | Durable acknowledgment; durable term |
| A voter votes twice; forgets its vote at a restart | 2; 629 | Single vote |
| Replies of earlier terms count; logs are compared by length | 1,333; 0 | Final commit |
| A truncated membership stays in effect | 0 | Commit agreement |
| A follower commits beyond the matched entries | 24 | State machine safety |
| A voter whose removal is uncommitted never campaigns | 8 | Progress |

Two mutations were dropped because they are no bugs. Committing with half of the voters outside a joint membership is safe here,
so the library's fault needed its single-voter changes. And a pre-vote cannot pass for a vote, since it carries an earlier term.

It found no unsafe commit in the core, but three stalls came up:

| Found by | Cause | Fix |
|---|---|---|
| Seed 620 | A rejected heartbeat restarted a long catch-up from the follower's commit index, for ever | Continue from the match index |
| Seed 1,451 | Every quorum needed a disk slower than the check-quorum timeout | That timeout doubles after each leader that committed nothing |
| The cluster simulation | A follower that restarted on a full disk heard the leader, so it did not poll for metadata, but its request for missing entries waited for the disk | It polls whenever its log does not match |
