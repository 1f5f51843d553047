# Testing combinations of API features

Earlier wrong answers of the job API needed two or three features at once. The cluster simulation runs one fixed job, and upgrades
it only to itself.

| Option | Result |
|---|---|
| Generate jobs for the testkit | Not built: it has no upgrade or repartitioning, and passes one record at a time |
| Compare any generated job with its run on one partition | Not built: merges, joins and idle timeouts have many correct outputs |
| **Generate jobs from steps that each return one record per input line, in key order** | Chosen. A step that shuffles or merges ends in `reorder`, and a window is flattened again, so any steps compose and the model is a function on lists |

The model therefore checks that a window loses and repeats nothing, but not its bounds, nor which row a `lookupJoin` saw, nor
when state expires. Unit tests cover those.

## Runs

| Run | Result |
|---|---|
| 400 seeds before the fixes, without suspensions or producer restarts | No wrong output. In 3, a repartitioning failed |
| 500 seeds after the fixes | All pass |
| 100 seeds with 150 keys, batches of up to 2,500 lines, up to 7 partitions, and every full list chunk spilled | All pass |
| 40 seeds with the rollback of map state removed | 7 fail. The cluster refused 33 of their 139 upgrades as incompatible |

## Findings

Generation found only the first. The others came from reading the code, and each was then reproduced by a test.

| Finding | Cause |
|---|---|
| A repartitioning failed with "the checkpoint has state ..., but the job declares only ..." | New counts fused one of two fused stages with its sender, which separated the two. The import now skips the other's states |
| An upgrade with a schema of 31 levels halted the server | The definition was committed, and decoding it exceeds the wire format's depth limit. A repartitioning nests it one level deeper, which leaves 29 |
| The keys `"?"` and half of an emoji shared their state | `String.getBytes` replaces unpaired surrogates. Storing them as three bytes would have put invalid UTF-8 into sinks, so they are refused |
| An upgrade from `flow.merge(flow)` to `flow` was accepted, although a channel may hold records | Channels were compared as a set |
| State outlived its time to live | A dead-lettered timer is cancelled, and the rollback also undoes the expiry timer that replaced it. The key's next record now clears it |
| A raised `firstSequence` failed the keys below it | The range check ignored the key's position |
| Dead letters were out of order | Those of a key selector bypassed the prefetch buffer |
| An undeclared checked exception bypassed dead letters | Only `RuntimeException` was caught |

In a plain loop on a shared machine, the surrogate check added at most 3 ns to a Latin-1 `String` of 17 characters. In a JVM that
also encoded Chinese strings, it added about 5 ns, and up to 20 ns to those. `Text` fields do not pay it.

## Suspicions that were wrong

- The keyed state of a retired task cannot return after shrinking and growing, because no group id is used twice. It only occupies
  its log until the job is deleted.
- An upgrade renumbers channels, but frames name the receiver's epoch, so none reaches the wrong channel.
- A job of 256 stages exceeds the 1 MiB limit of its definition at its third repartitioning, because retired plans are kept. It rolls
  back with exact output.
