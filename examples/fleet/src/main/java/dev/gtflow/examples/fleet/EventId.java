package dev.gtflow.examples.fleet;

/** Identifies an event among those of its truck. */
record EventId(long timeMs, long hash) {}
