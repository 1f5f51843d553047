package dev.gtflow.systemtests;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.format.RecordFormat;
import java.time.Instant;
import java.util.List;

/** Writes each event once the marks of both gateways have passed it. */
public final class MarkedJob implements Job {
  record Event(String gateway, Instant time) {}

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    Key<String> key = Key.ofString("all");
    pipeline
        .readEvents(
            "events",
            RecordFormat.ofJson(Event.class),
            "gateway",
            Completeness.of(Event::time, List.of("north", "south")))
        .keyBy(key, event -> "all")
        .sortByTime("sort")
        .writeTo("sorted", Guarantee.orderedBy(key).exactlyOnce());
  }
}
