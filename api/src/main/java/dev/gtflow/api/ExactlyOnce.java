package dev.gtflow.api;

/** The delivery type parameter of a {@link Flow} that neither loses nor repeats a record. */
public interface ExactlyOnce extends AtLeastOnce {}
