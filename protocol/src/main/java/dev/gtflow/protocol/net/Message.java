package dev.gtflow.protocol.net;

/** Marks a record that a {@link Messenger} can send. It also needs a {@link MessageType}. */
public interface Message {}
