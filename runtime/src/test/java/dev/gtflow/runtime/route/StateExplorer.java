package dev.gtflow.runtime.route;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Visits every state of a finite model, breadth first, so that a counterexample is a shortest one.
 */
final class StateExplorer {
  private StateExplorer() {}

  /** A transition. */
  record Step<S>(String name, S state) {}

  /** States must be immutable values. */
  interface Model<S> {
    S getInitialState();

    List<Step<S>> listSteps(S state);

    /** Returns the broken invariant of {@code state}, whose transitions are {@code steps}. */
    Optional<String> findViolation(S state, List<Step<S>> steps);
  }

  /** The outcome. {@code trace} leads to the violation, if there is one. */
  record Result(int stateCount, Optional<String> violation, List<String> trace) {}

  static <S> Result exploreStates(Model<S> model) {
    Map<S, Optional<Step<S>>> predecessors = new HashMap<>();
    Deque<S> queue = new ArrayDeque<>(List.of(model.getInitialState()));
    predecessors.put(queue.element(), Optional.empty());
    while (!queue.isEmpty()) {
      S state = queue.remove();
      List<Step<S>> steps = model.listSteps(state);
      Optional<String> violation = model.findViolation(state, steps);
      if (violation.isPresent()) {
        List<String> trace = new ArrayList<>();
        for (Optional<Step<S>> step = predecessors.get(state);
            step.isPresent();
            step = predecessors.get(step.get().state())) {
          trace.add(0, step.get().name());
        }
        return new Result(predecessors.size(), violation, trace);
      }
      for (Step<S> step : steps) {
        if (predecessors.putIfAbsent(step.state(), Optional.of(new Step<>(step.name(), state)))
            == null) {
          queue.add(step.state());
        }
      }
    }
    return new Result(predecessors.size(), Optional.empty(), List.of());
  }
}
