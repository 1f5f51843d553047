# A cursor of format 1 skipped records on another cluster

**Found by.** A model that surveyed the documented limits.

**Symptom.** A cursor of format 1 was accepted by a rebuilt cluster with the same job id, and skipped that many records.

**Cause.** That format names neither its cluster nor the history that it has read.

**Fix.** Like format 2, it is read as a position in the initial history, which only releases up to 0.1.0 wrote, so records of any later release refuse
it. Two clusters whose records at that offset both come from those releases remain indistinguishable, since the cursor holds nothing else.

**Test.** `TokenTextTest.decodesACursorOfVersion1`, which used to expect a cursor without history ids.
