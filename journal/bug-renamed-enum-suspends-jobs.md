# A renamed private enum suspended every event-time job of the previous release

**Found by** a [simulated upgrade from that release](simulated-state.md#upgrades-from-the-previous-release), in 14 of its first 24 runs, before any release had the bug.

**Cause.** A node runs only the graph that was deployed, and a graph has the schema of each state, with the simple names of its classes. Deleting the code of feature level 2 moved an enum of
`EventQueue` and named it `HeapField` instead of `Field`. No stored fixture had an event-time stage, so every test passed.

**Fix.** The enum has its name again. Ignoring class names in that comparison was rejected: a job whose graph depends on the node is a user's mistake that the names help to find.

**Test.** `StoredGraphTest` compares a job of all built-in operators with the graph that the release stored for it.
