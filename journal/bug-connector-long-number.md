# Sink connectors exited on a long number

**Found by** an independent model tester of the connectors.

**Symptom.** A `BigDecimal` of scale 1,000 ended `postgresql-sink` and `kafka-sink --key-field`.

**Cause.** Jackson limits a number to 1,000 characters.

**Fix.** `RecordJson` lifts the limits on numbers and strings; the record's size bounds both.

**Test.** `ValueCheckTest.storesADecimalOfTheMaximumScale`.
