package dev.gtflow.examples.fleet;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.RecordFormat;
import java.util.Optional;

/**
 * Turns truck telemetry and route plans into fuel-tax and billing records.
 *
 * <p>Parameters: {@code windowMs} (10000) is the longest segment; {@code archive} (false) also
 * stores every telemetry line; {@code shuffle} (false) repartitions every event after parsing,
 * which tests an all-to-all channel at the full rate and gives the same output; {@code format}
 * (csv) may be json.
 */
public final class FleetJob implements Job {
  private static final Key<Text> TRUCK = Key.ofText("truckId");
  private static final Key<String> CUSTOMER = Key.ofString("customerId");

  /** The truck identifier in another encoding, whose hash selects an unrelated partition. */
  private static final Key<Text> SHUFFLED_TRUCK =
      new Key<>(
          "shuffledTruckId",
          Codecs.ofConverted(Codecs.ofOptional(Codecs.TEXT), Optional::orElseThrow, Optional::of));

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    long windowMs = parameters.getPositiveLong("windowMs", 10_000);
    boolean isShuffled = parameters.getBoolean("shuffle", false);
    Key<Text> truck = isShuffled ? SHUFFLED_TRUCK : TRUCK;
    var byTruck = orderedBy(truck).exactlyOnce();
    var byCustomer = orderedBy(CUSTOMER).exactlyOnce();

    boolean isJson = isJsonFormat(parameters);
    boolean hasArchive = parameters.getBoolean("archive", false);
    var telemetryFormat =
        hasArchive ? JsonTelemetryParser.FORMAT : JsonTelemetryParser.FORMAT.withProducerParsing();
    var telemetryLines = addSource(pipeline, "telemetry", isJson, telemetryFormat);
    var planLines = addSource(pipeline, "plans", isJson, JsonPlanParser.FORMAT);
    var parse =
        telemetryLines.process(
            "parse",
            isJson
                ? context -> new JsonTelemetryParser(context, telemetryFormat)
                : TelemetryParser::new,
            Event.OUTPUT,
            Alert.OUTPUT,
            Reject.OUTPUT);
    var parsePlans =
        planLines.process(
            "parse-plans",
            isJson ? JsonPlanParser::new : PlanParser::new,
            Plan.OUTPUT,
            Reject.OUTPUT);

    var events = parse.get(Event.OUTPUT).keyBy(truck, Event::truckId);
    var plans = parsePlans.get(Plan.OUTPUT).keyBy(truck, Plan::truckId);
    if (isShuffled) {
      events = events.commitArrivalOrder("merge-events");
      plans = plans.commitArrivalOrder("merge-plans");
    }
    var join = events.coProcess("join", plans, byTruck, PlanJoin::new, JoinedEvent.OUTPUT);
    var window =
        join.get(JoinedEvent.OUTPUT)
            .keyBy(truck, joined -> joined.event().truckId())
            .process(
                "window",
                byTruck,
                context -> new SegmentWindow(context, windowMs),
                Segment.OUTPUT,
                FuelTax.OUTPUT,
                Charge.OUTPUT);
    var ledger =
        window
            .get(Charge.OUTPUT)
            .declareChannel("charges", orderedBy(truck, CUSTOMER).exactlyOnce())
            .keyBy(CUSTOMER, Charge::customerId)
            .commitArrivalOrder("merge-charges")
            .process("ledger", byCustomer, Ledger::new, BillingLine.OUTPUT);

    window.get(Segment.OUTPUT).writeTo("segments", byTruck);
    window.get(FuelTax.OUTPUT).writeTo("fuel-tax", byTruck);
    ledger.get(BillingLine.OUTPUT).writeTo("billing", byCustomer);
    parse.get(Alert.OUTPUT).writeTo("alerts", unordered().atLeastOnce());
    var rejects = parse.get(Reject.OUTPUT).merge(parsePlans.get(Reject.OUTPUT));
    rejects.writeTo("rejects", unordered().exactlyOnce());
    if (hasArchive) {
      telemetryLines.writeTo("archive", orderedBy(TRUCK).exactlyOnce());
    }
  }

  private static boolean isJsonFormat(JobParameters parameters) {
    String format = parameters.getString("format", "csv");
    if (!format.equalsIgnoreCase("json") && !format.equalsIgnoreCase("csv")) {
      throw new IllegalArgumentException(
          "parameter \"format\" must be csv or json, got \"" + format + "\"");
    }
    return format.equalsIgnoreCase("json");
  }

  /**
   * The sources yield lines, because {@code rejects} and {@code archive} hold the original text.
   */
  private static Flow<Text, KeyOrdered, ExactlyOnce> addSource(
      Pipeline pipeline, String name, boolean isJson, RecordFormat<?> jsonFormat) {
    return isJson
        ? pipeline.readLines(name, jsonFormat, TRUCK, "truckId")
        : pipeline.readLines(name, TRUCK, ',', 0);
  }
}
