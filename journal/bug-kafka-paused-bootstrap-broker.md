# A paused bootstrap broker delayed Kafka connectors by minutes

**Found by** an independent model tester of the connectors' fixes. The previous release had it too.

**Symptom.** With one of three bootstrap brokers paused and fenced, eight runs of `kafka-source --until-end` took 64 to 138 s.

**Cause.** A session creates several clients. Each selects a random bootstrap address and waits 15 s for it, and one timeout restarts the whole session.

**Fix.** The session's first client fetches the live brokers, and later producers and consumers get only the configured addresses among them, or all if none matches.
Administrative clients keep all addresses, and their default `request.timeout.ms` is 5 s. The same eight runs took 6 to 21 s.

**Limit.** Bootstrap addresses that differ from the advertised ones are not filtered.

**Test.** `KafkaInstanceTest.sessionBootstrapsItsClientsOnlyFromLiveBrokers`.
