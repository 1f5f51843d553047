package dev.gtflow.runtime.chain;

import dev.gtflow.api.graph.Stage;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes each invocation of one stage atomic. Output is held until the stage returns; if it throws,
 * its state changes are rolled back and a dead letter is emitted instead.
 */
final class DeadLetterGuard {
  private record Emission(Emitter<Object> target, Object record) {}

  private final Stage stage;
  private final KeyedStore store;
  private final Emitter<Object> deadLetters;
  private final List<Emission> emissions = new ArrayList<>();

  DeadLetterGuard(Stage stage, KeyedStore store, Emitter<Object> deadLetters) {
    this.stage = stage;
    this.store = store;
    this.deadLetters = deadLetters;
  }

  Emitter<Object> wrapEmitter(Emitter<Object> target) {
    return record -> emissions.add(new Emission(target, record));
  }

  void invoke(OneInputOperator<Object> operator, Object record) {
    if (stage.key().isPresent()) {
      store.beginTransaction();
    }
    try {
      operator.process(record);
      store.commitTransaction();
    } catch (RuntimeException e) {
      store.rollBackTransaction();
      emissions.clear();
      deadLetters.emit(new DeadLetter(stage.name(), e.toString(), record.toString()));
    }
    for (Emission emission : emissions) {
      emission.target().emit(emission.record());
    }
    emissions.clear();
  }
}
