# A lost HTTP body blocked its producer id

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After a relay's failure had left 110 of 300 lines unstored, a client without that body could use no sequence number. The advised new id
stored 190 regenerated lines twice.

**Cause.** The relay had no way to give up missing records, and its error recommended a new id.

**Fix.** An empty body with `abandon=true` gives them up durably. That cannot be the default, since 200 promises that all earlier records are saved,
and only the client knows whether it still has them. The manual says to repeat a regenerated body under the same id. The flag needs format level 3.

**Test.** `RelayTest.producerThatHasLostABodyContinuesAfterAbandoningIt`. The tester's script was copied to pass the flag, and to check the sink
afterwards.
