# Failed writes enlarged the spill file

**Found by** the author of the fix, in a simulation of disks that refuse to spill.

**Symptom.** After 100 s of write errors, the spill files had 600 MB instead of 113 MB. The difference was holes, but counted as spilled state.

**Cause.** A failed write kept its block.

**Fix.** The block returns to the free list.

A spill file that remains after its keys are cleared is no leak. It is deleted with its last block if it exceeds 4 MiB; a smaller one is reused until its task stops.

**Test.** `SpillFileTest`.
