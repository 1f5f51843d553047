package dev.gtflow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.admin.DeployOptions;
import java.util.Map;
import java.util.Optional;

/**
 * Jobs that copy lines of the form "key,round" to a sink, which knows their keys in different ways.
 */
enum SinkShape {
  ARCHIVE,
  MAPPED,
  JSON,
  UNORDERED,
  /** The task never has the keys. */
  SUPPLIED_KEY;

  private static final Key<String> KEY = Key.ofString("key");

  /** A line of the JSON source. */
  public record Line(String key, int round) {}

  RangeTestJob deployJob(int partitionCount) {
    return deployJob(partitionCount, /* isFused= */ true);
  }

  RangeTestJob deployJob(int partitionCount, boolean isFused) {
    return new RangeTestJob(
        new DeployOptions(Map.of(), Optional.of(partitionCount), Map.of(), isFused, Map.of()),
        (pipeline, parameters) -> buildJob(pipeline));
  }

  /** Sends one line for each key. */
  void sendRound(RangeTestJob job, AsyncProducer producer, int round) {
    RecordBuffer buffer = new RecordBuffer();
    for (int index = 0; index < RangeTestJob.KEY_COUNT; index++) {
      String form = this == JSON ? "{\"round\":%2$d,\"key\":\"k%1$d\"}" : "k%d,%d";
      byte[] line = form.formatted(index, round).getBytes(UTF_8);
      buffer.addRecord(RangeTestJob.hashKey("k" + index), line, 0, line.length);
    }
    producer.append(buffer);
    job.await(producer.flush());
  }

  private void buildJob(Pipeline pipeline) {
    String source = RangeTestJob.SOURCE;
    Flow<String, KeyOrdered, ExactlyOnce> lines;
    switch (this) {
      case ARCHIVE -> {
        pipeline
            .readLines(source, KEY, ',', 0)
            .writeTo(RangeTestJob.SINK, Guarantee.orderedBy(KEY).exactlyOnce());
        return;
      }
      case JSON ->
          lines =
              pipeline
                  .readRecords(source, RecordFormat.ofJson(Line.class), KEY, "key")
                  .map("format", Codecs.STRING, line -> line.key() + "," + line.round());
      case SUPPLIED_KEY ->
          lines =
              pipeline
                  .readRecords(source, Codecs.STRING, KEY)
                  .map("trim", Codecs.STRING, String::trim)
                  .map("strip", Codecs.STRING, String::strip);
      default ->
          lines =
              pipeline
                  .readLines(source, KEY, ',', 0)
                  .map("format", Codecs.STRING, Text::toString)
                  .map("strip", Codecs.STRING, String::strip);
    }
    if (this == UNORDERED) {
      lines.writeTo(RangeTestJob.SINK, Guarantee.unordered().exactlyOnce());
    } else {
      lines.writeTo(RangeTestJob.SINK, Guarantee.orderedBy(KEY).exactlyOnce());
    }
  }
}
