package dev.gtflow.runtime.task;

/** A watermark as durations before the request, because the nodes share no monotonic clock. */
public record WatermarkAges(long watermarkAgeNanos, long interruptionAgeNanos) {}
