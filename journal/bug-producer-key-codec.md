# `completeBy` ignored the codec of its key

**Found by** an independent model tester of event time, by reading the code.

**Symptom.** With a key whose codec is not `Codecs.STRING`, the stage failed at its start, in the testkit.

**Cause.** A restore looked up each producer by its name's UTF-8 bytes.

**Fix.** It uses the stage's key codec.

**Test.** `EventTimeTest.waitsForAProducerWhoseKeyHasAnotherCodec`.
