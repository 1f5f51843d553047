package dev.gtflow.protocol.backup;

import dev.gtflow.protocol.cluster.LogId;

/** The entries of a log from {@code firstIndex}, inclusive, to {@code endIndex}. */
public record LogRange(LogId log, long firstIndex, long endIndex) {}
