package dev.gtflow.examples.fleet;

/** Who pays for a plan, and at what rate. */
record Tariff(String customerId, long rateCentsPerKm) {}
