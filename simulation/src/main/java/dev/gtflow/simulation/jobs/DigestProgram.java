package dev.gtflow.simulation.jobs;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.simulation.jobs.EventTimeJob.Item;

/** Keeps the count and an order-sensitive digest of a key's values, which queries then read. */
public final class DigestProgram {
  public static final String STAGE = "digest";
  public static final String COUNT_STATE = "count";
  public static final String DIGEST_STATE = "digest";

  private DigestProgram() {}

  /** The result has 31 bits, so that JSON holds it exactly. The first {@code digest} is 0. */
  public static long extendDigest(long digest, long value) {
    return (31 * digest + value + 1) & Integer.MAX_VALUE;
  }

  /** Only queries read the stage's results, so it emits nothing. */
  static void addStage(KeyedEventFlow<String, Item, ?> flow, Codec<Item> codec) {
    flow.process(
            STAGE,
            codec,
            (context, output) -> {
              ValueState<Long> count = context.getValueState(COUNT_STATE, Codecs.LONG);
              ValueState<Long> digest = context.getValueState(DIGEST_STATE, Codecs.LONG);
              return item -> {
                count.set(count.getOrDefault(0L) + 1);
                digest.set(extendDigest(digest.getOrDefault(0L), item.value()));
              };
            })
        .writeTo("no-results", Guarantee.unordered().exactlyOnce());
  }
}
