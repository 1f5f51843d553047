# Open findings that have no test yet

Independent model testers and the authors of the fixes reported these. Each needs a reproduction in a test, and then a file of its own.

| Finding | Evidence |
|---|---|
| If job code reads the clock, a timer for a time of day is late by the step that corrects a slow clock | Remainder of a reproduced find |
| Changing a window's time zone splits its open windows into two results | Reproduced on 72fef351 |
| `kafka-source` can duplicate records if two names feed one topic to one source, and one loses its state topic | By reading |
| `read` and the connectors show a length byte on custom-codec records of 1b45a35 | Remainder of a reproduced find |
| A full restart with many tasks took 23 to over 35 s on an overloaded machine, and 13 to 16 s on a less busy one | One series each; not explained beyond the load |
| A restored task exceeded its memory bound in seed 8002069, before efd156c5 | Not replayed with that fix |
| The refusal of a migration while a node runs an earlier release has no regression test | |
| The tests of 09dbca22, a7c04148, 3566aa87 and 685f0241 were, except one, not run without their fixes | |
