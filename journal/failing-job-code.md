# Job code that throws or never returns

## Problem

A record on which a stage throws suspended its task until somebody built a new jar. `map`, `filter` and the library operators
could not have a dead-letter output at all. Code that never returned also made its partition's committed output unreadable,
because the task's loop serves the reads.

## Passing a poison record

Only the last option was built.

| Option | Verdict |
|---|---|
| Skip one record and log it | The log is on one machine and outside the checkpoint, so the record can be lost or reported twice. A failed record also has no stable address: stages buffer records, and after a restart inputs interleave differently |
| A dead-letter sink on every stage, always | Each invocation would pay for an undo log and for holding its output, and a bug would divert invoices while the job looks healthy |
| A reserved parameter that adds the sink to one stage | Chosen. `job upgrade` already stores parameters, adds sinks and restarts tasks atomically, so it needs no new message or format |

An upgrade cannot remove a sink, so `false` keeps it behind an output that gets no records.

The guard used to commit an invocation's state and then write its output, so an oversized record failed too late to roll back.
It now encodes and routes each held record first. That is a second encoding, paid only by stages with dead letters; it was
not measured.

## Reads during blocked code

| Option | Verdict |
|---|---|
| A thread for each sink partition | A hand-over for every checkpoint of every task, for a rare fault |
| Interrupt the thread | Does not end a loop, and closes any file channel in use |
| A new epoch that starts suspended | Chosen. Suspended tasks already serve reads, and the new epoch fences the blocked thread |

The runtime cannot tell blocked code from slow code, and a fixed timeout would discard the same slow batch forever. So the
replacement happens only when a request waits, after 20 s. If the old thread returns, the task runs again with a timeout of
twice the time that it took. A slow batch is then computed twice.
