package dev.gtflow.api;

/** The delivery type parameter of a {@link Flow} that may repeat any earlier record. */
public interface AtLeastOnce {}
