package dev.gtflow.runtime.spec;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.Output;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;

/** Uses every built-in operator that declares state. Stored graphs of releases depend on it. */
final class BuiltInOperatorsJob implements Job {
  record Reading(String gateway, String device, long sequence, Instant time) {}

  private static final Codec<Reading> READINGS = Codecs.ofRecord(Reading.class);
  private static final RecordFormat<Reading> FORMAT = RecordFormat.ofJson(Reading.class);
  private static final Key<String> DEVICE = Key.ofString("device");
  private static final Duration HOUR = Duration.ofHours(1);
  private static final WindowAggregate<String, Reading, Long, Long> COUNT =
      WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    addKeyedStages(pipeline);
    addEventTimeStages(pipeline);
  }

  private static void addKeyedStages(Pipeline pipeline) {
    var readings = pipeline.readRecords("readings", FORMAT, DEVICE, "device");
    readings.deduplicate("deduplicate", Reading::sequence);
    readings.reorder("reorder", Reading::sequence, 1, 10);
    readings.reorderSkippingGaps(
        "skip-gaps",
        Reading::sequence,
        1,
        10,
        dropped -> dropped.writeTo("dropped", Guarantee.unordered().atLeastOnce()));
    readings.commitArrivalOrder("commit-order");
    readings.reduceCommutative("commutative", (first, second) -> first);
    readings.reduceIdempotent("idempotent", (first, second) -> first);
    readings.aggregateWindows("windows", Windows.ofSessions(Reading::sequence, HOUR, HOUR), COUNT);
    readings.lookupJoin(
        "lookup",
        pipeline.readRecords("table", FORMAT, DEVICE, "device"),
        READINGS,
        (reading, row) -> reading);
    readings.process(
        "expiry",
        Guarantee.orderedBy(DEVICE).exactlyOnce(),
        new StateExpiry(HOUR).<String, Reading>wrapOneInput(context -> reading -> {}),
        new Output<>("unused", READINGS));
    readings.writeTo("copies", Guarantee.orderedBy(DEVICE).exactlyOnce());
  }

  private static void addEventTimeStages(Pipeline pipeline) {
    Completeness<Reading> completeness =
        Completeness.of(Reading::time, List.of("north")).withDerivedMarks(HOUR, Reading::device, 1);
    var events =
        pipeline
            .readEvents("events", FORMAT, "gateway", completeness)
            .keyBy(DEVICE, Reading::device);
    events.aggregateWindows("hours", EventWindows.ofTumbling(HOUR), COUNT);
    events.aggregateWindows("months", EventWindows.ofMonths(ZoneOffset.UTC), COUNT);
    events.aggregateSessions("sessions", HOUR, COUNT);
    events.sortByTime("sort");
    events.deduplicate("unique", Codecs.LONG, Reading::sequence, HOUR);
    events.joinAsOf("as-of", events, READINGS, (event, version) -> event);
    events.joinBroadcast("broadcast", events, Reading::device, READINGS, (event, row) -> event);
  }
}
