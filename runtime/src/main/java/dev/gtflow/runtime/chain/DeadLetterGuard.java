package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes each invocation of one stage atomic. Output is held until the stage returns; if it throws
 * or emits a record that cannot be written, its state changes are rolled back and a dead letter is
 * emitted instead.
 */
final class DeadLetterGuard {
  /** Reads the records for {@link #wrapSource}, as views of their bytes. */
  @SuppressWarnings("unchecked") // It is used only for reading.
  static final Codec<Object> UNDECODED = (Codec<Object>) (Codec<?>) Codecs.TEXT;

  private record Emission(Emitter<Object> target, Object record) {}

  private final Stage stage;
  private final KeyedStore store;
  private final Emitter<Object> deadLetters;
  private final boolean hasState;
  private final List<Emission> emissions = new ArrayList<>();

  private DeadLetterGuard(Stage stage, KeyedStore store, Emitter<Object> deadLetters) {
    this.stage = stage;
    this.store = store;
    this.deadLetters = deadLetters;
    hasState = stage.key().isPresent() && stage.kind() != StageKind.SOURCE;
  }

  static @Nullable DeadLetterGuard createIfDeclared(
      Stage stage, KeyedStore store, List<Emitter<Object>> outputs) {
    int index = stage.findDeadLetterIndex();
    return index < 0 ? null : new DeadLetterGuard(stage, store, outputs.get(index));
  }

  /** Returns an emitter that decodes a source's records, as one invocation each. */
  Emitter<Object> wrapSource(Codec<Object> codec, Emitter<Object> target) {

    OneInputOperator<Object> decoder =
        record -> {
          Text bytes = (Text) record;
          emissions.add(
              new Emission(
                  target, codec.decode(bytes.getArray(), bytes.getOffset(), bytes.getLength())));
        };
    Function<Object, String> formatter =
        codec.getSchema().kind() == Schema.Kind.STRING
            ? Object::toString
            : record -> Encodings.formatBytes(((Text) record).toByteArray());
    return record -> invoke(decoder, record, formatter);
  }

  /** Returns an emitter that turns a record without a valid key into a dead letter. */
  Emitter<Object> wrapInput(
      Invocation invocation, StageCode code, int inputIndex, Emitter<Object> input) {
    Codec<Object> keyCodec = code.keyCodec();
    if (keyCodec == null) {
      return input;
    }
    Function<Object, Object> keySelector = code.keySelectors().get(inputIndex);
    return record -> {
      try {
        invocation.checkKey(keySelector.apply(record), keyCodec);
      } catch (Exception e) {
        emitUnkeyedDeadLetter(invocation, e, code.inputCodecs().get(inputIndex), record);
        return;
      }
      input.emit(record);
    };
  }

  /** Emits the dead letter of a record that failed before its key was selected. */
  void emitUnkeyedDeadLetter(
      Invocation invocation, Exception failure, Codec<Object> codec, Object record) {
    // This dead letter bypasses the buffer before the operator, and may enter a later one.
    invocation.flushInputsUnlessKeyed();
    deadLetters.emit(createDeadLetter(failure, Encodings.formatValue(codec, record)));
    invocation.flushInputsUnlessKeyed();
  }

  Emitter<Object> wrapEmitter(Emitter<Object> target, Codec<Object> codec) {
    return CopyingEmitter.wrapIfMutable(
        codec, record -> emissions.add(new Emission(target, record)));
  }

  /** Returns an operator whose invocations are atomic. {@code codec} is that of its input. */
  OneInputOperator<Object> wrapOperator(OneInputOperator<Object> operator, Codec<Object> codec) {
    Function<Object, String> formatter = record -> Encodings.formatValue(codec, record);
    return record -> invoke(operator, record, formatter);
  }

  /** Runs a part of an invocation, whose failure the rest survives. */
  void runIsolated(Runnable action, Supplier<String> description) {
    runAtomically(unused -> action.run(), action, unused -> description.get());
  }

  /**
   * The emissions cannot re-enter this stage. That would take a flush of a keyed stage before it,
   * which only a later keyed stage starts, and the planner fuses none behind a merge of inputs.
   */
  private void invoke(
      OneInputOperator<Object> operator, Object record, Function<Object, String> formatter) {
    runAtomically(operator, record, formatter);
    for (Emission emission : emissions) {
      emission.target().emit(emission.record());
    }
    emissions.clear();
  }

  private void runAtomically(
      OneInputOperator<Object> operator, Object record, Function<Object, String> formatter) {
    int firstEmission = emissions.size();
    if (hasState) {
      store.beginTransaction();
    }
    try {
      operator.process(record);
      for (int index = firstEmission; index < emissions.size(); index++) {
        CheckedEmitter.checkRecord(emissions.get(index).target(), emissions.get(index).record());
      }
      if (hasState) {
        store.commitTransaction();
      }
    } catch (Exception e) {
      if (hasState) {
        store.rollBackTransaction();
      }
      emissions.subList(firstEmission, emissions.size()).clear();
      emissions.add(new Emission(deadLetters, createDeadLetter(e, formatter.apply(record))));
    }
  }

  private DeadLetter createDeadLetter(Exception failure, String record) {
    return new DeadLetter(stage.name(), failure.toString(), record);
  }
}
