# A new leader abandoned a drain that made progress

**Found by** independent model testers of reconfiguration.

**Symptom.** The leader was killed 27 s into a drain. The upgrade failed at once with "no progress for 20 s", or with
`--allow-mixed-versions` gave 16,624 old records to the new code.

**Cause.** A new leader measured the timeout from the start of the change, and checked it before its first poll.

**Fix.** Each node counts only the time in which it polled and saw no progress, at most 5 s for a poll, so its own pause is no
evidence either. It keeps that count between its terms: a fresh timeout for each term would never end while full disks cause
elections.

**Test.** `BacklogReconfigurationTest.longDrainSurvivesTheLossOfTheLeader`.
