package dev.gtflow.simulation;

import dev.gtflow.protocol.identity.SupersededException;
import java.io.IOException;

/** The causes for which a node may end its own process, given a fault that justifies them. */
final class Exits {
  private Exits() {}

  static boolean isDiskFailure(Throwable cause) {
    return cause instanceof IOException;
  }

  /** Accepts the refusal of a wrong disk or configuration, and the exit of a superseded process. */
  static boolean isIdentityConflict(Throwable cause) {
    return cause instanceof SupersededException
        || cause instanceof IllegalStateException
        || cause instanceof IllegalArgumentException;
  }

  /** Accepts the exit of a worker whose metadata a restore has rolled back. */
  static boolean isDivergence(Throwable cause) {
    return cause instanceof SupersededException;
  }

  /** Accepts a halt after which a real node starts again without ending its process. */
  static boolean isRestartRequest(Throwable cause) {
    return cause instanceof SupersededException superseded && superseded.isRestartable();
  }
}
