package dev.gtflow.simulation;

import java.io.IOException;

/** The causes for which a node may end its own process, given a fault that justifies them. */
final class Exits {
  private Exits() {}

  static boolean isDiskFailure(Throwable cause) {
    return cause instanceof IOException;
  }

  /** Accepts the refusal of a wrong disk or configuration, and the exit of a superseded process. */
  static boolean isIdentityConflict(Throwable cause) {
    return cause instanceof IllegalStateException || cause instanceof IllegalArgumentException;
  }
}
