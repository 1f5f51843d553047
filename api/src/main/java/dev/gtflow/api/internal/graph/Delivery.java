package dev.gtflow.api.internal.graph;

/** How often a channel delivers each record. */
public enum Delivery {
  /** Any earlier record may be repeated, not only the latest. */
  AT_LEAST_ONCE,
  EXACTLY_ONCE;

  public boolean satisfies(Delivery required) {
    return this == EXACTLY_ONCE || required == AT_LEAST_ONCE;
  }

  @Override
  public String toString() {
    return this == EXACTLY_ONCE ? "exactly-once" : "at-least-once";
  }
}
