package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.runtime.state.KeyedStore;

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

  /** A repartitioning may import the state of a task that had other stages too. */
  static void skipStatesOfOtherChains(KeyedStore store, JobGraph graph, ChainPlan chain) {
    for (Stage stage : graph.stages()) {
      if (stage.key().isPresent() && !hasRunner(chain, stage)) {
        store.skipImportedTimers(ofTimers(stage));
        store.skipImportedTimers(ofResumptions(stage));
        for (StateSpec state : stage.states()) {
          store.skipImportedState(ofState(stage, state.name()), state);
        }
      }
    }
  }

  private static boolean hasRunner(ChainPlan chain, Stage stage) {
    return chain.getStageNames().contains(stage.name())
        && stage.kind() != StageKind.SOURCE
        && stage.kind() != StageKind.SINK;
  }
}
