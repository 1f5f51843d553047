package dev.gtflow.runtime.task;

/** A cutoff as durations before the request, because the nodes share no monotonic clock. */
public record CutoffAges(long cutoffAgeNanos, long interruptionAgeNanos) {}
