package dev.gtflow.api;

/** The ordering type parameter of a {@link Flow} whose records may arrive in any order. */
public interface Unordered {}
