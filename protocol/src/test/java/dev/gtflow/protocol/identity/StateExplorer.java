package dev.gtflow.protocol.identity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An explicit-state model checker. Breadth-first search finds a shortest counterexample. */
final class StateExplorer {
  private StateExplorer() {}

  /** A finite transition system whose states are values. */
  interface Model<S> {
    S createInitialState();

    /** Passes each enabled action's name and resulting state to {@code successors}. */
    void listSuccessors(S state, BiConsumer<String, S> successors);

    Optional<String> findViolation(S state);
  }

  /** {@code counterexample} holds actions and then the violation, or nothing if there is none. */
  record Result(int stateCount, List<String> counterexample) {}

  private record Trace(@Nullable Trace previous, String action) {}

  static <S> Result exploreModel(Model<S> model) {
    Map<S, Trace> traces = new HashMap<>();
    Queue<S> frontier = new ArrayDeque<>(List.of(model.createInitialState()));
    traces.put(frontier.element(), new Trace(null, "initial state"));
    while (!frontier.isEmpty()) {
      S state = frontier.remove();
      Trace trace = traces.get(state);
      Optional<String> violation = model.findViolation(state);
      if (violation.isPresent()) {
        List<String> steps = new ArrayList<>(List.of(violation.get()));
        Stream.iterate(trace, Objects::nonNull, Trace::previous)
            .forEach(step -> steps.add(0, step.action()));
        return new Result(traces.size(), steps);
      }
      model.listSuccessors(
          state,
          (action, successor) -> {
            if (traces.putIfAbsent(successor, new Trace(trace, action)) == null) {
              frontier.add(successor);
            }
          });
    }
    return new Result(traces.size(), List.of());
  }

  static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }
}
