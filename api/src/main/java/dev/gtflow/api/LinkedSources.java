package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.Optional;
import java.util.function.Function;

/** Builds the sources that read another job's sink. */
final class LinkedSources {
  private LinkedSources() {}

  static <T> Flow<T, Unordered, ExactlyOnce> addSource(
      Pipeline pipeline, SinkLink link, Codec<T> codec) {
    return createStage(pipeline, link, SourceKeyRule.Kind.NONE).buildSource(codec);
  }

  static <K, T> Flow<T, KeyOrdered, ExactlyOnce> addKeyedSource(
      Pipeline pipeline,
      SinkLink link,
      Codec<T> codec,
      Key<K> key,
      Function<? super T, K> keySelector) {
    return createStage(pipeline, link, SourceKeyRule.Kind.PRODUCER_SUPPLIED)
        .setKey(key)
        .addKeySelector(keySelector)
        .buildSource(codec);
  }

  /** A job's name may have dots and 128 characters, which a stage's may not. */
  private static StageBuilder createStage(
      Pipeline pipeline, SinkLink link, SourceKeyRule.Kind kind) {
    String name = (link.jobName() + "-" + link.sinkName()).replace('.', '_');
    return new StageBuilder(pipeline, DeadLetterSinks.shortenName(name), StageKind.SOURCE)
        .setKeyRule(new SourceKeyRule(kind, 0, 0, Optional.empty(), Optional.of(link)));
  }
}
