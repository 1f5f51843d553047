package dev.gtflow.protocol.admin;

/** The start of a key's text, and its share of a sample of its task's latest records. */
public record HotKey(String key, int percent) {}
