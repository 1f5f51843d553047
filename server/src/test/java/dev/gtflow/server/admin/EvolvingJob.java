package dev.gtflow.server.admin;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Versions of a job that numbers each key's lines. Every kind of state must agree on the number.
 */
final class EvolvingJob implements Job {
  interface V1 {
    enum Status {
      OPEN,
      PAID
    }

    enum Field {
      COUNT
    }

    record Line(String key, int number, Status status) {}
  }

  interface V2 {
    enum Status {
      DISPUTED,
      PAID,
      OPEN
    }

    enum Field {
      SPARE,
      COUNT
    }

    record Entry(
        Status status, String key, long position, Optional<String> note, String currency) {}
  }

  private static final Key<String> KEY = Key.ofString("key");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var keys = pipeline.readLines("lines").map("parse", Codecs.STRING, Text::toString);
    var byKey = orderedBy(KEY).exactlyOnce();
    if (parameters.getLong("version", 1) == 1) {
      Output<V1.Line> output = Output.of("lines", V1.Line.class);
      keys.keyBy(KEY, key -> key)
          .commitArrivalOrder("order")
          .process(
              "number",
              byKey,
              context ->
                  createOperator(
                      context,
                      output,
                      V1.Field.COUNT,
                      "last",
                      (key, number) -> new V1.Line(key, number, V1.Status.OPEN)),
              output)
          .get(output)
          .writeTo("out", byKey);
      return;
    }
    pipeline.readLines("notes").writeTo("notes-out", unordered().exactlyOnce());
    Output<V2.Entry> output = Output.of("lines", V2.Entry.class);
    var entries =
        keys.filter("valid", key -> !key.isEmpty())
            .keyBy(KEY, key -> key)
            .commitArrivalOrder("order")
            .process(
                "ledger",
                byKey,
                context ->
                    createOperator(
                        context,
                        output,
                        V2.Field.COUNT,
                        "latest",
                        (key, number) ->
                            new V2.Entry(V2.Status.OPEN, key, number, Optional.empty(), "EUR")),
                output)
            .get(output);
    entries.writeTo("out", byKey);
    entries.writeTo("audit", byKey);
  }

  private static <T, F extends Enum<F>> OneInputOperator<String> createOperator(
      KeyedContext<String> context,
      Output<T> output,
      F countField,
      String valueName,
      BiFunction<String, Integer, T> factory) {
    RowState<F> row = context.getRowState("row", countField.getDeclaringClass());
    ValueState<T> last = context.getValueState(valueName, output.codec());
    ListState<T> list = context.getListState("list", output.codec());
    MapState<Integer, T> map = context.getMapState("map", Codecs.INT, output.codec());
    KeyedTimer timer = context.getTimer("due", time -> {});
    Emitter<T> emitter = context.getEmitter(output);
    return key -> {
      int count = (int) row.get(countField);
      T previous = count == 0 ? null : factory.apply(key, count);
      if (!Objects.equals(last.get(), previous)
          || !Objects.equals(map.get(count), previous)
          || list.size() != count
          || timer.isSet() != (count > 0)
          || (count > 0 && !factory.apply(key, 1).equals(list.peekFirst()))) {
        throw new IllegalStateException("the states of key " + key + " disagree at count " + count);
      }
      T next = factory.apply(key, (int) row.add(countField, 1));
      last.set(next);
      list.add(next);
      map.put(count + 1, next);
      timer.set(4_000_000_000_000L);
      emitter.emit(next);
    };
  }
}
