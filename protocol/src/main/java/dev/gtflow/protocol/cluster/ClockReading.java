package dev.gtflow.protocol.cluster;

/** Both times of the {@link dev.gtflow.protocol.env.ClusterClock} at one instant. */
public record ClockReading(long timeMillis, long steadyMillis) {}
