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
import dev.gtflow.api.StageOutputs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Turns truck telemetry and route plans into fuel-tax and billing records.
 *
 * <p>Parameters: {@code windowMs} (10000) is the longest segment; {@code archive} (false) also
 * stores every telemetry line; {@code shuffle} (false) repartitions every event after parsing,
 * which tests an all-to-all channel at the full rate and gives the same output; {@code format}
 * (csv) may be json. {@code dedupMs} (0) diverts to {@code duplicates} each event that repeats one
 * within that span of the truck's time; {@code retireMs} (0) deletes a parked truck after that long
 * without a line, and reports it in {@code retired}. {@code plainState} (false) remembers events in
 * a map and a list instead of an ordered map, which is slower and tests those states at a large
 * size.
 */
public final class FleetJob implements Job {
  private static final Key<Text> TRUCK = Key.ofText("truckId");
  private static final Key<String> CUSTOMER = Key.ofString("customerId");

  /** The truck identifier in another encoding, whose hash selects an unrelated partition. */
  private static final Key<Text> SHUFFLED_TRUCK =
      new Key<>(
          "shuffledTruckId",
          Codecs.ofConverted(Codecs.ofOptional(Codecs.TEXT), Optional::orElseThrow, Optional::of));

  /**
   * What differs in a job that deduplicates.
   *
   * @param events the parser's output, which is the join's first input
   * @param sinks the join's outputs that are written to sinks of the same name
   */
  private record Variant<T>(
      Output<T> events,
      EventFactory<T> factory,
      Function<T, Text> keySelector,
      Join.Factory<T> join,
      List<Output<?>> sinks) {}

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    long dedupMs = getOptionalMillis(parameters, "dedupMs");
    boolean hasPlainState = parameters.getBoolean("plainState", false);
    Variant<?> variant =
        dedupMs == 0
            ? new Variant<>(
                Event.OUTPUT,
                (event, speedTenths, temperatureTenths) -> event,
                Event::truckId,
                PlanJoin::new,
                List.of())
            : new Variant<>(
                Reading.OUTPUT,
                Reading::new,
                Reading::getTruckId,
                (context, joinedEvents) ->
                    new DeduplicatingJoin(
                        context,
                        new PlanJoin(context, joinedEvents),
                        hasPlainState
                            ? new PlainRememberedEvents(context)
                            : new OrderedRememberedEvents(context),
                        dedupMs),
                List.of(Duplicate.OUTPUT));
    defineStages(pipeline, parameters, variant);
  }

  private static <T> void defineStages(
      Pipeline pipeline, JobParameters parameters, Variant<T> variant) {
    long retireMs = getOptionalMillis(parameters, "retireMs");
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
                ? context ->
                    new JsonTelemetryParser<>(
                        context, telemetryFormat, variant.events(), variant.factory())
                : context -> new TelemetryParser<>(context, variant.events(), variant.factory()),
            variant.events(),
            Alert.OUTPUT,
            Reject.OUTPUT);
    var parsePlans =
        planLines.process(
            "parse-plans",
            isJson ? JsonPlanParser::new : PlanParser::new,
            Plan.OUTPUT,
            Reject.OUTPUT);

    var events = parse.get(variant.events()).keyBy(truck, variant.keySelector());
    var plans = parsePlans.get(Plan.OUTPUT).keyBy(truck, Plan::truckId);
    if (isShuffled) {
      events = events.commitArrivalOrder("merge-events");
      plans = plans.commitArrivalOrder("merge-plans");
    }
    List<Output<?>> joinOutputs = new ArrayList<>(variant.sinks());
    joinOutputs.add(retireMs == 0 ? JoinedEvent.OUTPUT : TruckUpdate.OUTPUT);
    var join =
        events.coProcess(
            "join",
            plans,
            byTruck,
            context ->
                retireMs == 0
                    ? variant.join().createJoin(context, context.getEmitter(JoinedEvent.OUTPUT))
                    : new RetiringJoin<>(context, variant.join(), Duration.ofMillis(retireMs)),
            joinOutputs.toArray(Output<?>[]::new));
    var window =
        retireMs == 0 ? addWindow(join, truck, windowMs) : addRetiringWindow(join, truck, windowMs);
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
    variant.sinks().forEach(output -> join.get(output).writeTo(output.name(), byTruck));
    if (retireMs > 0) {
      window.get(RetiredTruck.OUTPUT).writeTo("retired", byTruck);
    }
    if (hasArchive) {
      telemetryLines.writeTo("archive", orderedBy(TRUCK).exactlyOnce());
    }
  }

  private static StageOutputs<KeyOrdered, ExactlyOnce> addWindow(
      StageOutputs<KeyOrdered, ExactlyOnce> join, Key<Text> truck, long windowMs) {
    return join.get(JoinedEvent.OUTPUT)
        .keyBy(truck, joined -> joined.event().truckId())
        .process(
            "window",
            orderedBy(truck).exactlyOnce(),
            context -> new SegmentWindow(context, windowMs),
            Segment.OUTPUT,
            FuelTax.OUTPUT,
            Charge.OUTPUT);
  }

  private static StageOutputs<KeyOrdered, ExactlyOnce> addRetiringWindow(
      StageOutputs<KeyOrdered, ExactlyOnce> join, Key<Text> truck, long windowMs) {
    return join.get(TruckUpdate.OUTPUT)
        .keyBy(truck, TruckUpdate::truckId)
        .process(
            "window",
            orderedBy(truck).exactlyOnce(),
            context -> new RetiringWindow(context, windowMs),
            Segment.OUTPUT,
            FuelTax.OUTPUT,
            Charge.OUTPUT,
            RetiredTruck.OUTPUT);
  }

  /** Returns a duration parameter whose default, 0, disables its step. */
  private static long getOptionalMillis(JobParameters parameters, String name) {
    long millis = parameters.getLong(name, 0);
    if (millis < 0) {
      throw new IllegalArgumentException(
          "parameter \"" + name + "\" must not be negative, got " + millis);
    }
    return millis;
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
