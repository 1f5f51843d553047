# A failover bypassed the hot standby

**Found by** an independent model tester, in one run that took 19.7 s. Which cause that run had is unknown.

**Causes.** Both repeat in the simulation.

- One pause of over 200 ms gives a node an unconfirmed symptom, and placement ranked the condition above the standby. Collections of a large copy cause such pauses.
- The standby was considered only if the owner was down, and not if it was unfit or draining.

**Fix.** The condition `DELAYED` stands for unconfirmed slowness alone. It ranks as suspected, except on the standby's node of a task with large state. Every task that must move prefers its standby.
The cost: a task can move to a node that is then confirmed as slow, and move again.

**Test.** `HotStandbyTest.failoverUsesAStandbyThatHasJustPaused` and `tasksOfARunningNodeWithStalledCommitsMoveToTheirStandbys`.
