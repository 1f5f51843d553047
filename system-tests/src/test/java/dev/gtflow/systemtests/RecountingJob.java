package dev.gtflow.systemtests;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;

/** Emits each upstream count with its own, which differ after any loss, repeat or disorder. */
public final class RecountingJob implements Job {
  record Upstream(String key, long count) {}

  record Counts(String key, long upstreamCount, long ownCount) {}

  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<Counts> COUNTS = Output.of("counts", Counts.class);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var byKey = Guarantee.orderedBy(KEY).exactlyOnce();
    pipeline
        .readSink("count", "counts", Codecs.ofRecord(Upstream.class), KEY, Upstream::key)
        .process(
            "recount",
            byKey,
            context -> {
              var count = context.getValueState("count", Codecs.LONG);
              var output = context.getEmitter(COUNTS);
              return record -> {
                count.set(count.getOrDefault(0L) + 1);
                output.emit(new Counts(record.key, record.count, count.getOrDefault(0L)));
              };
            },
            COUNTS)
        .get(COUNTS)
        .writeTo("counts", byKey);
  }
}
