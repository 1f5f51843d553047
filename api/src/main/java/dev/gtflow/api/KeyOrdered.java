package dev.gtflow.api;

/** The ordering type parameter of a {@link Flow} that keeps each key's records in source order. */
public interface KeyOrdered extends Unordered {}
