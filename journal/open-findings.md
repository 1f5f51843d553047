# Open findings that have no test yet

Independent model testers and the authors of the fixes reported these. Each needs a reproduction in a test, and then a file of its own.

| Finding | Evidence |
|---|---|
| A full restart with many tasks took 23 to over 35 s on an overloaded machine, and 13 to 16 s on a less busy one | One series each; not explained beyond the load |
