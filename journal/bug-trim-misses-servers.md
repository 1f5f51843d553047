# A trim did not reach every server, or free a partly trimmed extent

**Found by** an independent model tester of the storage.

**Symptom.** A full server still had 638 MiB a minute after a trim that left 229 MiB on the others. A server that was down during a trim of
an idle sink kept all 884 MiB, and stayed "corrupt" for a trimmed shard. A rebuilt server kept 870 MiB.

**Cause.** The delete index travelled only to the members of the open segment that were up. An extent, of up to 256 MiB, was deleted only
whole.

**Fix.** `TrimNotifier` sends the index to each member of the first segment that no append has told, until it confirms. Publishing it in the
metadata would have woken every node for each trim. An extent that is at least half garbage is rewritten.

**Test.** `TrimTest`.
