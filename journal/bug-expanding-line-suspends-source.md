# One valid JSON line suspended its source

**Found by** an independent model tester of inputs.

**Symptom.** A line of 560 KB with 140,000 numbers suspended the task, and blocked other producers.

**Cause.** Its record was above 1 MiB when encoded, and that check ran after the decoding stage had accepted it.

**Fix.** The decoding stage checks the encoded size of lines above 4 KiB, and makes such a line a dead letter.

**Test.** `UnusualLinesTest.aLineWhoseRecordExceedsTheSizeLimitIsADeadLetter`.
