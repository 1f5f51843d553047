package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.Stage;

/** The names under which checkpoints store a stage's states, timers and resumptions. */
public final class StateNames {
  private StateNames() {}

  public static String ofState(Stage stage, String stateName) {
    return stage.name() + "/" + stateName;
  }

  public static String ofTimers(Stage stage) {
    return stage.name() + "#timer";
  }

  public static String ofResumptions(Stage stage) {
    return stage.name() + "#resume";
  }
}
