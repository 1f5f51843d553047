package dev.gtflow.runtime.run;

import dev.gtflow.protocol.wire.Bytes;

/**
 * A manifest for a checkpoint.
 *
 * @param flushNumber the last flush whose writes it contains
 * @param trimIndexes by level, the entries below which neither it nor a later manifest has a run
 */
public record ManifestSnapshot(Bytes bytes, long flushNumber, long[] trimIndexes) {}
