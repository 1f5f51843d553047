package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;

/** The name and schema of a partitioning key. */
public record KeySpec(String name, Schema schema) {}
