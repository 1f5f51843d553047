# A bookmark was confirmed before it was durable

**Found by** a model that read the code.

**Symptom.** A restart right after `saveBookmark` had completed lost the bookmark, and a stopped job never stored one.

**Cause.** The owner answered from memory.

**Fix.** A save completes when its checkpoint is durable, which a stopped or suspended task writes for it alone. A read confirms the
ownership. A save now takes up to a checkpoint interval.

**Test.** `RestoredPositionTest.aConfirmedBookmarkSurvivesARestart`.
