# status counts unread bad sectors as intact

**Found by** a review of the manual.

**Symptom.** A record's sectors failed on two of three servers. `status` still tolerated one failure 30 s later, and after that failure the read did not end.

**Cause.** The scrub paused for a day after each pass, however little there was to read. It also read through the page cache, so it never tested the sectors of a file that stayed cached.

**Fix.** The pause is nine times the pass, at least 20 s and at most an hour, and the scrub reads with `O_DIRECT`. By calculation, a bad sector is found within 25 s
in a journal of 50 MiB, 9 minutes in one of 1 GiB, and 2.5 hours in one of 100 GiB. The cost is an average of 2 MiB/s of disk reads for each journal, which rises toward 20 MiB/s above 8 GiB.
A scrub without pauses would shorten the first two figures tenfold, but read 40 MiB/s on every server at all times.

**Test.** `VolumeLimitTest.acknowledgedRecordSurvivesTheReportedToleranceAfterSectorsFail`. `FileDiskTest` checks the content of uncached reads; no test has a real bad sector under a cached page.

**Still open: the time until the next read.** `VolumeLimitTest` shows it. Take a sector that was last read at time t, and a `status` that is answered at u, before its next read.
In history 1 the sector fails between t and u; in history 2 it does not. A disk reports nothing about a sector that is not accessed, so every process has the same state in both, and `status` gives
the same answer. In history 2 it must show the full tolerance, or it never could. In history 1 that answer is too high. Reading everything for each `status` only moves t: the first sector
may fail while the last is read.
