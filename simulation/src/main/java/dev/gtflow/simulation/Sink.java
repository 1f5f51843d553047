package dev.gtflow.simulation;

import java.util.Locale;

/** The sinks of {@link ChannelTypesJob}. Each must hold every input exactly once. */
enum Sink {
  /** Behind key-ordered, exactly-once channels. */
  STAMPED,
  /** Behind a shuffle that merges all senders. */
  LEDGER,
  /** Behind an unordered, exactly-once channel. */
  UNORDERED,
  /** Behind key-ordered, at-least-once channels, a timer and a resumption. */
  DEDUPLICATED,
  /** Behind unordered, at-least-once channels. */
  REORDERED;

  static Sink parseName(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean isInSourceOrder() {
    return this != LEDGER && this != UNORDERED;
  }
}
