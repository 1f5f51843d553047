package dev.gtflow.bench.plain;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import dev.gtflow.api.text.LineFormat.NumberField;
import dev.gtflow.api.text.LineFormat.OptionalField;
import dev.gtflow.api.text.LineFormat.TextField;
import dev.gtflow.bench.plain.PlainTruckOperators.JoinedEvent;
import java.util.List;
import java.util.stream.Stream;

/** The fleet job as the manual alone suggests it: strings, and records in value and map state. */
public final class PlainFleetJob implements Job {
  record Event(
      String truckId,
      long seq,
      long timeMs,
      long lat,
      long lon,
      long odometerM,
      long fuelMl,
      boolean ignition,
      long planId) {}

  record Plan(
      String truckId,
      long planId,
      String customerId,
      long rateCentsPerKm,
      long minLat,
      long minLon,
      long maxLat,
      long maxLon) {}

  record Charge(String customerId, String truckId, long segmentNo, long amountMillicents) {}

  record BillingLine(
      String customerId,
      long lineNo,
      String truckId,
      long segmentNo,
      long amountMillicents,
      long balanceMillicents) {}

  record Account(long lineCount, long balanceMillicents) {}

  record Alert(String truckId, long seq, String kind) {}

  record Reject(String source, String line) {
    static Reject of(String source, Text line) {
      return new Reject(
          source,
          new String(
              line.getArray(), line.getOffset(), Math.min(line.getLength(), 131_072), UTF_8));
    }
  }

  static final Output<Event> EVENTS = Output.of("events", Event.class);
  static final Output<Plan> PLANS = Output.of("plans", Plan.class);
  static final Output<Charge> CHARGES = Output.of("charges", Charge.class);
  private static final Output<BillingLine> BILLING = Output.of("billing", BillingLine.class);
  private static final Output<Alert> ALERTS = Output.of("alerts", Alert.class);
  private static final Output<Reject> REJECTS = Output.of("rejects", Reject.class);
  private static final Key<String> TRUCK = Key.ofString("truckId");
  private static final Key<String> CUSTOMER = Key.ofString("customerId");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    long windowMs = parameters.getPositiveLong("windowMs", 10_000);
    var byTruck = orderedBy(TRUCK).exactlyOnce();
    var byCustomer = orderedBy(CUSTOMER).exactlyOnce();
    var lines = pipeline.readLines("telemetry", TRUCK, ',', 0);
    if (parameters.getBoolean("archive", false)) {
      lines.writeTo("archive", byTruck);
    }
    var events = lines.process("parse", PlainFleetJob::createEventParser, EVENTS, ALERTS, REJECTS);
    var plans =
        pipeline
            .readLines("plans", TRUCK, ',', 0)
            .process("parse-plans", PlainFleetJob::createPlanParser, PLANS, REJECTS);
    var window =
        events
            .get(EVENTS)
            .keyBy(TRUCK, Event::truckId)
            .coProcess(
                "join",
                plans.get(PLANS).keyBy(TRUCK, Plan::truckId),
                byTruck,
                PlainTruckOperators.Join::new,
                PlainTruckOperators.JOINED)
            .get(PlainTruckOperators.JOINED)
            .keyBy(TRUCK, (JoinedEvent joined) -> joined.event().truckId())
            .process(
                "window",
                byTruck,
                context -> new PlainTruckOperators.Segmenter(context, windowMs),
                PlainTruckOperators.SEGMENTS,
                PlainTruckOperators.FUEL_TAXES,
                CHARGES);
    window.get(PlainTruckOperators.SEGMENTS).writeTo("segments", byTruck);
    window.get(PlainTruckOperators.FUEL_TAXES).writeTo("fuel-tax", byTruck);
    window
        .get(CHARGES)
        .keyBy(CUSTOMER, Charge::customerId)
        .commitArrivalOrder("merge-charges")
        .process("ledger", byCustomer, PlainFleetJob::createLedger, BILLING)
        .get(BILLING)
        .writeTo("billing", byCustomer);
    events.get(ALERTS).writeTo("alerts", unordered().atLeastOnce());
    events.get(REJECTS).merge(plans.get(REJECTS)).writeTo("rejects", unordered().exactlyOnce());
  }

  private static OneInputOperator<Text> createEventParser(StageContext context) {
    LineFormat format = new LineFormat(',');
    TextField truckId = format.addIdentifier(32);
    NumberField seq = format.addUnsigned(18);
    NumberField timeMs = format.addUnsigned(18);
    NumberField lat = format.addDecimal(4, 6);
    NumberField lon = format.addDecimal(4, 6);
    NumberField odometerM = format.addUnsigned(12);
    NumberField fuelMl = format.addUnsigned(12);
    NumberField speedTenths = format.addDecimal(4, 1);
    NumberField ignition = format.addUnsigned(1);
    OptionalField temperatureTenths = format.addOptionalDecimal(4, 1);
    NumberField planId = format.addUnsigned(18);
    FieldReader fields = format.createReader();
    Emitter<Event> events = context.getEmitter(EVENTS);
    Emitter<Alert> alerts = context.getEmitter(ALERTS);
    Emitter<Reject> rejects = context.getEmitter(REJECTS);
    return line -> {
      if (!fields.parseLine(line)
          || fields.get(ignition) > 1
          || !isPosition(fields.get(lat), fields.get(lon))) {
        rejects.emit(Reject.of("telemetry", line));
        return;
      }
      Event event =
          new Event(
              fields.get(truckId).toString(),
              fields.get(seq),
              fields.get(timeMs),
              fields.get(lat),
              fields.get(lon),
              fields.get(odometerM),
              fields.get(fuelMl),
              fields.get(ignition) == 1,
              fields.get(planId));
      if (fields.get(speedTenths) > 1200) {
        alerts.emit(new Alert(event.truckId(), event.seq(), "speed"));
      }
      if (fields.getOrDefault(temperatureTenths, 0) > 80) {
        alerts.emit(new Alert(event.truckId(), event.seq(), "temperature"));
      }
      events.emit(event);
    };
  }

  private static OneInputOperator<Text> createPlanParser(StageContext context) {
    LineFormat format = new LineFormat(',');
    TextField truckId = format.addIdentifier(32);
    NumberField planId = format.addUnsigned(18);
    TextField customerId = format.addIdentifier(32);
    NumberField rate = format.addUnsigned(5);
    List<NumberField> corners = Stream.generate(() -> format.addDecimal(4, 6)).limit(4).toList();
    FieldReader fields = format.createReader();
    Emitter<Plan> plans = context.getEmitter(PLANS);
    Emitter<Reject> rejects = context.getEmitter(REJECTS);
    return line -> {
      boolean isParsed = fields.parseLine(line);
      long[] box = corners.stream().mapToLong(fields::get).toArray();
      if (isParsed
          && fields.get(planId) != 0
          && isPosition(box[0], box[1])
          && isPosition(box[2], box[3])) {
        plans.emit(
            new Plan(
                fields.get(truckId).toString(),
                fields.get(planId),
                fields.get(customerId).toString(),
                fields.get(rate),
                box[0],
                box[1],
                box[2],
                box[3]));
      } else {
        rejects.emit(Reject.of("plans", line));
      }
    };
  }

  private static OneInputOperator<Charge> createLedger(KeyedContext<String> context) {
    ValueState<Account> state = context.getValueState("account", Codecs.ofRecord(Account.class));
    Emitter<BillingLine> lines = context.getEmitter(BILLING);
    return charge -> {
      Account previous = state.getOrDefault(new Account(0, 0));
      Account account =
          new Account(
              previous.lineCount() + 1, previous.balanceMillicents() + charge.amountMillicents());
      state.set(account);
      lines.emit(
          new BillingLine(
              charge.customerId(),
              account.lineCount(),
              charge.truckId(),
              charge.segmentNo(),
              charge.amountMillicents(),
              account.balanceMillicents()));
    };
  }

  private static boolean isPosition(long lat, long lon) {
    return Math.abs(lat) <= 90_000_000 && Math.abs(lon) <= 180_000_000;
  }
}
