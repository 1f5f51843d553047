package dev.gtflow.examples.invoicing;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Bills each customer monthly for distance, at the tariff of its time, for tolls and for fuel. */
public final class InvoicingJob implements Job {
  record Position(
      String gateway,
      String truck,
      String customer,
      String zone,
      Instant time,
      BigDecimal odometerKm) {}

  record Purchase(
      String issuer,
      UUID id,
      Optional<String> truck,
      String customer,
      Instant time,
      BigDecimal amount) {}

  record Tariff(String publisher, String zone, Instant validFrom, BigDecimal pricePerKm) {}

  record Leg(String truck, String customer, String zone, BigDecimal km) {}

  record Charge(
      String customer, BigDecimal amount, BigDecimal unpricedKm, BigDecimal unverifiedFuel) {
    static final Charge ZERO = ofAmount("", BigDecimal.ZERO);

    static Charge ofAmount(String customer, BigDecimal amount) {
      return new Charge(customer, amount, BigDecimal.ZERO, BigDecimal.ZERO);
    }

    Charge addCharge(Charge other) {
      return new Charge(
          other.customer,
          amount.add(other.amount),
          unpricedKm.add(other.unpricedKm),
          unverifiedFuel.add(other.unverifiedFuel));
    }
  }

  /**
   * With {@code verifyFuel}, {@code unverifiedFuel} is the part of the amount that was paid while
   * the truck was silent or unknown.
   */
  record Invoice(
      String customer,
      LocalDate month,
      BigDecimal amount,
      BigDecimal unpricedKm,
      BigDecimal unverifiedFuel) {}

  private static final ZoneId TIME_ZONE = ZoneId.of("Europe/Berlin");
  private static final Duration TEN_MINUTES = Duration.ofMinutes(10);
  private static final Key<String> TRUCK = Key.ofString("truck");
  private static final Key<String> CUSTOMER = Key.ofString("customer");
  private static final Codec<Charge> CHARGES = Codecs.ofRecord(Charge.class);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var positions = readPositions(pipeline, parameters);
    var purchases = readPurchases(pipeline, parameters);
    var tariffs =
        pipeline.readEvents(
            "tariffs",
            RecordFormat.ofJson(Tariff.class),
            "publisher",
            Completeness.of(Tariff::validFrom, List.of("pricing")));

    if (parameters.getBoolean("archive", false)) {
      positions.writeTo("positions", Guarantee.unordered().exactlyOnce());
    }

    var tariffsByZone = tariffs.keyBy(Key.ofString("zone"), Tariff::zone);
    var positionsByTruck = positions.keyBy(TRUCK, Position::truck);
    var legs =
        positionsByTruck
            .process("legs", Codecs.ofRecord(Leg.class), InvoicingJob::measureLegs)
            .keyBy(TRUCK, Leg::truck);
    var distanceCharges =
        legs.joinBroadcast("price", tariffsByZone, Leg::zone, CHARGES, InvoicingJob::priceLeg);
    var uniquePurchases =
        purchases
            .keyBy(CUSTOMER, Purchase::customer)
            .deduplicate("unique", Codecs.UUID, Purchase::id, Duration.ofDays(7));
    var fuelCharges = uniquePurchases.map("fuel-charges", CHARGES, InvoicingJob::pricePurchase);
    var charges = distanceCharges.merge(fuelCharges);
    // The join needs marks 10 minutes past a month's end, so it is optional.
    if (parameters.getBoolean("verifyFuel", false)) {
      var unverifiedFuel =
          uniquePurchases
              .keyBy(TRUCK, purchase -> purchase.truck().orElse(""))
              .leftJoinInterval(
                  "locate",
                  positionsByTruck,
                  TEN_MINUTES,
                  TEN_MINUTES,
                  CHARGES,
                  InvoicingJob::verifyPurchase);
      charges = charges.merge(unverifiedFuel);
    }
    String tollAddress = parameters.getString("tollService", "");
    if (!tollAddress.isEmpty()) {
      charges = charges.merge(addTolls(legs, new TollService(URI.create(tollAddress))));
    }
    var total =
        new WindowAggregate<>(
            CHARGES,
            Charge.ZERO,
            Charge::addCharge,
            Codecs.ofRecord(Invoice.class),
            InvoicingJob::createInvoice);
    charges
        .keyBy(CUSTOMER, Charge::customer)
        .aggregateWindows("monthly", EventWindows.ofMonths(TIME_ZONE), total)
        .writeEventsTo("invoices", CUSTOMER);
  }

  /** Reads JSON lines from named gateways, or Protobuf from a topic that is keyed by truck. */
  private static EventFlow<Position, Unordered> readPositions(
      Pipeline pipeline, JobParameters parameters) {
    String partitionCounts = parameters.getString("telemetryPartitions", "");
    if (!partitionCounts.isEmpty()) {
      return pipeline.readEvents(
          "telemetry",
          BinaryFormat.of(Codecs.ofRecord(Position.class), BinaryDecoders::decodePosition),
          Completeness.ofPartitions(Position::time, partitionCounts)
              .withDerivedMarks(Duration.ofDays(2), Position::truck, 3));
    }
    List<String> gateways = List.of(parameters.getString("gateways", "north,south").split(","));
    var completeness =
        Completeness.of(Position::time, gateways)
            .withDerivedMarks(Duration.ofDays(2), Position::truck, 3);
    return pipeline.readEvents(
        "telemetry", RecordFormat.ofJson(Position.class), "gateway", completeness);
  }

  /** Reads JSON lines, or Avro from a topic. Either way the issuer states its marks. */
  private static EventFlow<Purchase, Unordered> readPurchases(
      Pipeline pipeline, JobParameters parameters) {
    String partitionCounts = parameters.getString("fuelPartitions", "");
    if (!partitionCounts.isEmpty()) {
      return pipeline.readEvents(
          "fuel",
          BinaryFormat.of(Codecs.ofRecord(Purchase.class), BinaryDecoders::decodePurchase),
          Completeness.ofPartitions(Purchase::time, partitionCounts));
    }
    return pipeline.readEvents(
        "fuel",
        RecordFormat.ofJson(Purchase.class),
        "issuer",
        Completeness.of(Purchase::time, List.of("cards")));
  }

  private static EventFlow<Charge, KeyOrdered> addTolls(
      KeyedEventFlow<String, Leg, KeyOrdered> legs, TollService service) {
    AsyncOptions options =
        AsyncOptions.of(64, Duration.ofSeconds(5))
            .withRetryIf(failure -> !(failure instanceof TollService.RejectedException))
            .withDeadLetters();
    return legs.mapAsync("tolls", CHARGES, options, service::priceLeg);
  }

  /** Gets a truck's positions in time order, whichever gateway uploaded them, and when. */
  private static OneInputOperator<Position> measureLegs(
      KeyedContext<String> context, Emitter<Leg> legs) {
    var odometer = context.getValueState("odometer", Codecs.DECIMAL);
    return position -> {
      BigDecimal previousKm = odometer.get();
      odometer.set(position.odometerKm);
      // A lower reading comes from a replaced odometer, and only sets a new base.
      if (previousKm != null && position.odometerKm.compareTo(previousKm) > 0) {
        BigDecimal km = position.odometerKm.subtract(previousKm);
        legs.emit(new Leg(position.truck, position.customer, position.zone, km));
      }
    };
  }

  private static Charge priceLeg(Leg leg, Optional<Tariff> tariff) {
    return tariff.isPresent()
        ? Charge.ofAmount(leg.customer, leg.km.multiply(tariff.get().pricePerKm))
        : new Charge(leg.customer, BigDecimal.ZERO, leg.km, BigDecimal.ZERO);
  }

  private static Charge pricePurchase(Purchase purchase) {
    return Charge.ofAmount(purchase.customer, purchase.amount);
  }

  /** Runs once for each position near the purchase, or once without a position. */
  private static Charge verifyPurchase(Purchase purchase, Optional<Position> position) {
    BigDecimal unverified = position.isPresent() ? BigDecimal.ZERO : purchase.amount;
    return new Charge(purchase.customer, BigDecimal.ZERO, BigDecimal.ZERO, unverified);
  }

  private static Invoice createInvoice(String customer, Window month, Charge total) {
    LocalDate firstDay = LocalDate.ofInstant(month.getStart(), TIME_ZONE);
    BigDecimal amount = total.amount.setScale(2, RoundingMode.HALF_UP);
    return new Invoice(customer, firstDay, amount, total.unpricedKm, total.unverifiedFuel);
  }
}
