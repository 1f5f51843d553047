package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.Bytes;

/** Consecutive records of one producer for one partition, with the positions around them. */
public record StreamBatch(StreamPosition start, StreamPosition end, Bytes records) {}
