# Scoped tokens

**Problem.** All gateways shared one token. With it, a test set a tariff to zero, and ended another gateway's stream by sending its final mark.

## Where tokens live

| Option | Assessment |
|---|---|
| Signed tokens that carry their scope | No table for 100,000 tokens, but revocation and `token list` need one anyway, and every node would hold the key that mints any token |
| A checkpointed task with a cache on each node | Scales further, but a new connection would wait for that task, and a revocation needs its own broadcast |
| **The metadata** | Chosen. Every node has it within a commit, and a look-up is a hash probe on any thread |

The table is immutable, in 256 buckets, so the leader's draft of each batch shares it, and a change copies one bucket. The cost is the snapshot: 180,000 tokens, which fill the
limit, gave 5.3 MB and took 0.57 s to encode on a busy machine. Every server does that on its main loop once in 256 commits. Keeping each bucket compressed would remove most of it.

## Proving a token that is stored as a hash

The handshake proved a token by a MAC, without sending it. With the stored hash as that MAC's key, the hash would be the token. So it follows SCRAM: the caller sends its key XORed with a MAC
under the key's hash. Configured tokens take the same path.

A token's text has its serial. A node whose table has not reached that serial closes the connection instead of rejecting it, so a token works as soon as `token create` returns.

## Checks

One table of rules sees each decoded message before its handler, and refuses a type that it does not know. Checks in the handlers would have left a new handler open by default.
A test lists the handlers without a rule.

- **A batch carries no producer id,** only the grant and the random instance id of a claim. Checking the claim suffices.
- **The event-time producer is a field of each line.** Binding it to the grant would have put a comparison into every task's record path. The receiving node parses the keys instead, only for tokens with that restriction.
- **A delayed creation could revive a revoked token,** whose holder can guess the new serial. A creation therefore states the revocation count that its client has read.
- **An isolated node** cannot learn of a revocation, so it refuses scoped tokens after 4 s. An election of 3 s stays below that.

## What remains

Refused requests are not logged. The random simulation moves Java clients to a scoped token and tries revoked ones; only scripted simulations cover expiry and a delayed creation. The cost of the key check at the peak load is not measured.

## A worker behind an isolated server

The random simulation found that such a worker accepted a revoked token for up to 6 s (seed 9500082 on b3ffb4fa). Its server takes 2 s to miss the controller, the worker 2 s more to miss a current server,
and the allowance for an election came on top. A node that polls a server now gets 1 s of that allowance.

In seed 9500237 a worker resumed from a pause, and took an answer from before it as proof that its metadata was current. An answer now counts from its request's deadline at the latest.
