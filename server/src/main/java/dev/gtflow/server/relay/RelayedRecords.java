package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;

/** The new records of one request; {@code endSequence} counts the records of the whole relay. */
record RelayedRecords(long endSequence, Bytes records) {}
