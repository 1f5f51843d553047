package dev.gtflow.api.internal.eventtime;

/** A record of a complete channel, with its event time in milliseconds since the Unix epoch. */
public record Event<T>(long timeMillis, T value) {}
