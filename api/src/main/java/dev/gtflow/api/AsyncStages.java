package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.async.AsyncOperator;
import dev.gtflow.api.internal.async.CallSpec;
import dev.gtflow.api.internal.async.Tagged;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.List;

/** Builds the stages of {@code mapAsync}. Pending calls are keyed state, so each has a key. */
final class AsyncStages {
  private AsyncStages() {}

  static <I, U, O extends Unordered, D extends AtLeastOnce> Flow<U, O, D> addStage(
      String name,
      KeyedFlow<?, I, ?, D> input,
      ChannelType requiredType,
      Codec<U> outputCodec,
      CallSpec<I, ?, U> spec) {
    StageBuilder stage =
        input.createStage(name, StageKind.ASYNC).addKeyedInput(input, requiredType);
    Flow<U, O, D> results =
        stage.buildSingleOutput(
            outputCodec,
            (context, emitter) -> new AsyncOperator<>(context, emitter, input.getCodec(), spec));
    if (spec.options().hasDeadLetters()) {
      stage.addDeadLetterSink();
    }
    return results;
  }

  /** Throws if {@code flow} has an order, which only a key selector could keep. */
  static void checkUnordered(String name, Flow<?, ?, ?> flow) {
    if (flow.getType().ordering().isOrdered()) {
      throw new JobRejectedException(
          List.of(
              "stage \"%s\" has an input that is ordered by %s; call keyBy before mapAsync to keep that order, or unordered to give it up"
                  .formatted(name, String.join(" and ", flow.getType().ordering().keys()))));
    }
  }

  static String createHashStageName(String name) {
    return DeadLetterSinks.shortenName(name) + "-hash";
  }

  static Key<Integer> createHashKey(String name) {
    return new Key<>(createHashStageName(name), Codecs.INT);
  }

  static <T> Codec<Tagged<Integer, T>> createHashedCodec(Codec<T> codec) {
    return Tagged.createCodec("hash", Codecs.INT, codec);
  }

  /** The hash is sent with the record, because a decoded record may have another encoding. */
  static <T> Tagged<Integer, T> addHash(Codec<T> codec, T record) {
    byte[] bytes = codec.encode(record);
    return new Tagged<>(Partitioner.computeRoutingHash(bytes, 0, bytes.length), record);
  }
}
