package dev.gtflow.server.admin;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;

/** Sums the charges of each customer and month in event time. Its parameters select its version. */
final class InvoiceJob implements Job {
  record Charge(String gateway, String customer, Instant time, long cents) {}

  record ReorderedCharge(long cents, Instant time, String customer, String gateway) {}

  record ExtendedCharge(
      String gateway, String account, Instant time, BigDecimal cents, int version) {}

  record Invoice(String customer, long cents) {}

  private static final Key<String> CUSTOMER = Key.ofString("customer");
  private static final Codec<Charge> REORDERED_CHARGES =
      Codecs.ofConverted(
          Codecs.ofRecord(ReorderedCharge.class),
          stored -> new Charge(stored.gateway, stored.customer, stored.time, stored.cents),
          charge ->
              new ReorderedCharge(charge.cents, charge.time, charge.customer, charge.gateway));

  private static Codec<Charge> createExtendedCodec(boolean checksVersion) {
    return Codecs.ofConverted(
        Codecs.ofRecord(ExtendedCharge.class),
        stored -> {
          if (checksVersion && stored.version != 2) {
            throw new IllegalArgumentException("version must be 2, not " + stored.version);
          }
          return new Charge(stored.gateway, stored.account, stored.time, stored.cents.longValue());
        },
        charge ->
            new ExtendedCharge(
                charge.gateway, charge.customer, charge.time, BigDecimal.valueOf(charge.cents), 2));
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    boolean stripsKeys = parameters.getBoolean("stripsKeys", false);
    boolean rejectsBlanks = parameters.getBoolean("rejectsBlanks", false);
    Function<Charge, String> selector =
        charge -> stripsKeys ? charge.customer.strip() : charge.customer;
    KeyedEventFlow<String, Charge, ?> charges =
        readCharges(pipeline, parameters, "lines").keyBy(CUSTOMER, selector);
    if (parameters.getBoolean("joinsRates", false)) {
      charges =
          charges
              .joinBroadcast(
                  "join",
                  charges
                      .filter("rates", charge -> charge.customer.equals("rate"))
                      .keyBy(Key.ofString("rate"), Charge::customer),
                  charge -> "rate",
                  Codecs.ofRecord(Charge.class),
                  (charge, rate) ->
                      new Charge(
                          charge.gateway,
                          charge.customer,
                          charge.time,
                          charge.cents * rate.map(Charge::cents).orElse(0L)))
              .keyBy(CUSTOMER, selector);
    }
    String sortName = parameters.getString("sortName", "");
    if (!sortName.isEmpty()) {
      charges = charges.sortByTime(sortName);
    }
    long hopDays = parameters.getLong("hopDays", 0);
    var aggregate =
        new WindowAggregate<String, Charge, Long, Invoice>(
            Codecs.LONG,
            0L,
            (sum, charge) -> {
              if (rejectsBlanks && charge.customer.endsWith(" ")) {
                throw new IllegalArgumentException("unknown customer");
              }
              return sum + charge.cents;
            },
            Codecs.ofRecord(Invoice.class),
            (customer, window, sum) -> new Invoice(customer, sum));
    var invoices =
        parameters.getBoolean("hasSessions", false)
            ? charges.aggregateSessions("sessions", Duration.ofHours(1), aggregate)
            : charges.aggregateWindows(
                "monthly",
                hopDays > 0
                    ? EventWindows.ofHopping(Duration.ofDays(4), Duration.ofDays(hopDays))
                    : EventWindows.ofMonths(ZoneId.of(parameters.getString("zone", "UTC"))),
                aggregate);
    if (parameters.getBoolean("mapsInvoices", false)) {
      invoices = invoices.map("tax", Codecs.ofRecord(Invoice.class), invoice -> invoice);
    }
    (parameters.getBoolean("sortsInvoices", false)
            ? invoices
                .keyBy(
                    CUSTOMER, invoice -> stripsKeys ? invoice.customer.strip() : invoice.customer)
                .sortByTime("sort-invoices")
            : invoices)
        .writeTo("invoices", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    if (parameters.getBoolean("hasAudit", false)) {
      invoices.writeTo("audit", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    }
  }

  private static EventFlow<Charge, ?> readCharges(
      Pipeline pipeline, JobParameters parameters, String sourceName) {
    List<String> gateways = List.of(parameters.getString("gateways", "north").split(",", -1));
    return pipeline
        .readEvents(
            sourceName,
            RecordFormat.ofJson(Charge.class),
            "gateway",
            Completeness.of(Charge::time, gateways))
        .map(
            "convert",
            parameters.getBoolean("isReordered", false)
                ? REORDERED_CHARGES
                : parameters.getBoolean("isExtended", false)
                    ? createExtendedCodec(parameters.getBoolean("checksVersion", false))
                    : Codecs.ofRecord(Charge.class),
            charge -> charge);
  }
}
