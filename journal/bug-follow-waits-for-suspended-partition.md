# `send --follow` stopped at its start beside a suspended partition

**Found by** an independent model tester of the connectors.

**Symptom.** The job got at most 247 of about 2,970 lines.

**Cause.** At the first end of the file, a flush checked that the file was not shorter than the stored input, and so waited for every partition.

**Fix.** `Producer.requireCompleteRepeat` makes only that check.

**Test.** `SendRecoveryTest.followerThatStartsBesideASuspendedPartitionFeedsTheOthers`.
