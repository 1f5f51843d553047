package dev.gtflow.runtime.host;

import dev.gtflow.api.AtLeastOnce;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.util.function.Function;

/** Jobs that copy the lines of a {@link GeneratedWorkload} through channels of a chosen type. */
final class TestJobs {
  private static final Key<String> KEY = Key.ofString("key");

  private TestJobs() {}

  /** Stage "send" feeds stage "receive" through a key-ordered, exactly-once channel. */
  static Job createTwoStageJob(Function<String, String> receiverFunction) {
    return (pipeline, parameters) ->
        addSender(pipeline)
            .map("receive", Codecs.STRING, receiverFunction)
            .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }

  /** Stage "send" feeds stage "receive" through a shuffle by key. */
  static Job createShuffleJob() {
    return (pipeline, parameters) ->
        addSender(pipeline)
            .keyBy(KEY, line -> line.substring(0, line.indexOf(',')))
            .commitArrivalOrder("receive")
            .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }

  /**
   * Stage "receive" has state for each key until line {@code deletionNumber}, and drops a line that
   * finds that state lost or resurrected.
   */
  static Job createDeletingJob(long deletionNumber) {
    Output<String> output = new Output<>("lines", Codecs.STRING);
    Function<KeyedContext<String>, OneInputOperator<String>> factory =
        context -> {
          ValueState<String> marker = context.getValueState("marker", Codecs.STRING);
          Emitter<String> emitter = context.getEmitter(output);
          return line -> {
            long number = Long.parseLong(line.split(",", 3)[1]);
            if (number == 0) {
              marker.set(line);
            } else if (number == deletionNumber) {
              marker.clear();
            }
            if ((marker.get() != null) == (number < deletionNumber)) {
              emitter.emit(line);
            }
          };
        };
    return (pipeline, parameters) ->
        addSender(pipeline)
            .keyBy(KEY, line -> line.substring(0, line.indexOf(',')))
            .process("receive", Guarantee.orderedBy(KEY).exactlyOnce(), factory, output)
            .get(output)
            .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }

  /** Stages "send", "forward" and "receive", joined by two channels of the given type. */
  static Job createThreeStageJob(boolean isOrdered, boolean isExactlyOnce) {
    return (pipeline, parameters) -> {
      var sent = addSender(pipeline);
      if (isOrdered && isExactlyOnce) {
        addReceivers(sent, Guarantee.orderedBy(KEY).exactlyOnce());
      } else if (isOrdered) {
        addReceivers(sent.atLeastOnce(), Guarantee.orderedBy(KEY).atLeastOnce());
      } else if (isExactlyOnce) {
        addReceivers(sent.unordered(), Guarantee.unordered().exactlyOnce());
      } else {
        addReceivers(sent.unordered().atLeastOnce(), Guarantee.unordered().atLeastOnce());
      }
    };
  }

  private static Flow<String, KeyOrdered, ExactlyOnce> addSender(Pipeline pipeline) {
    return pipeline.readLines("in", KEY, ',', 0).map("send", Codecs.STRING, Text::toString);
  }

  private static <O extends Unordered, D extends AtLeastOnce> void addReceivers(
      Flow<String, O, D> flow, Guarantee<O, D> guarantee) {
    flow.map("forward", Codecs.STRING, line -> line)
        .map("receive", Codecs.STRING, line -> line)
        .writeTo("out", guarantee);
  }
}
