package dev.gtflow.server.admin;

import static java.util.Objects.requireNonNull;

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
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Sums the charges of each customer and month in event time. Its parameters select its version. */
final class InvoiceJob implements Job {
  record Charge(String gateway, String customer, Instant time, long cents) {}

  record ReorderedCharge(long cents, Instant time, String customer, String gateway) {}

  record ExtendedCharge(
      String gateway, String account, Instant time, BigDecimal cents, int version) {}

  record Parties(String gateway, String customer) {}

  record NestedCharge(Parties parties, Instant time, long cents, String note) {}

  record MinimalCharge(String customer, Instant time, long cents) {}

  record Header(String customer) {}

  record HeaderCharge(String gateway, Instant time, long cents, Header header) {}

  record PayerCharge(String gateway, Instant time, long cents, String payer) {}

  record Identifier(String value) {}

  record WrappedCharge(Identifier customer, Identifier gateway, Instant time, long cents) {}

  /** Emits a key's total one, two and three intervals after its last charge. */
  private static final class Reminder implements OneInputOperator<Charge> {
    private final ValueState<Long> total;
    private final ValueState<Integer> reminderCount;
    private final IdleTimer timer;
    private final KeyedContext<String> context;
    private final Emitter<Invoice> emitter;

    Reminder(KeyedContext<String> context, Emitter<Invoice> emitter, Duration interval) {
      this.context = context;
      this.emitter = emitter;
      total = context.getValueState("total", Codecs.LONG);
      reminderCount = context.getValueState("count", Codecs.INT);
      timer = context.getIdleTimer("reminder", interval, this::emitReminder);
    }

    @Override
    public void process(Charge charge) {
      total.set(total.getOrDefault(0L) + charge.cents);
      reminderCount.clear();
      timer.restart();
    }

    private void emitReminder() {
      emitter.emit(new Invoice(context.getKey(), total.getOrDefault(0L)));
      reminderCount.set(reminderCount.getOrDefault(0) + 1);
      if (reminderCount.getOrDefault(0) < 3) {
        timer.restart();
      }
    }
  }

  record Invoice(String customer, long cents) {}

  private static final Key<String> CUSTOMER = Key.ofString("customer");
  private static final Codec<Charge> REORDERED_CHARGES =
      Codecs.ofConverted(
          Codecs.ofRecord(ReorderedCharge.class),
          stored -> new Charge(stored.gateway, stored.customer, stored.time, stored.cents),
          charge ->
              new ReorderedCharge(charge.cents, charge.time, charge.customer, charge.gateway));

  private static final Map<String, Codec<Charge>> CODECS_BY_LAYOUT =
      Map.of(
          "flat", Codecs.ofRecord(Charge.class),
          "nested",
              Codecs.ofConverted(
                  Codecs.ofRecord(NestedCharge.class),
                  stored ->
                      new Charge(
                          stored.parties.gateway,
                          stored.parties.customer,
                          stored.time,
                          stored.cents),
                  charge ->
                      new NestedCharge(
                          new Parties(charge.gateway, charge.customer),
                          charge.time,
                          charge.cents,
                          "")),
          "wrapped",
              Codecs.ofConverted(
                  Codecs.ofRecord(WrappedCharge.class),
                  stored ->
                      new Charge(
                          stored.gateway.value, stored.customer.value, stored.time, stored.cents),
                  charge ->
                      new WrappedCharge(
                          new Identifier(charge.customer),
                          new Identifier(charge.gateway),
                          charge.time,
                          charge.cents)),
          "minimal",
              Codecs.ofConverted(
                  Codecs.ofRecord(MinimalCharge.class),
                  stored -> new Charge("north", stored.customer, stored.time, stored.cents),
                  charge -> new MinimalCharge(charge.customer, charge.time, charge.cents)),
          "payer",
              Codecs.ofConverted(
                  Codecs.ofRecord(PayerCharge.class),
                  stored -> new Charge(stored.gateway, stored.payer, stored.time, stored.cents),
                  charge ->
                      new PayerCharge(charge.gateway, charge.time, charge.cents, charge.customer)),
          "header",
              Codecs.ofConverted(
                  Codecs.ofRecord(HeaderCharge.class),
                  stored ->
                      new Charge(stored.gateway, stored.header.customer, stored.time, stored.cents),
                  charge ->
                      new HeaderCharge(
                          charge.gateway, charge.time, charge.cents, new Header(charge.customer))),
          "text",
              Codecs.ofConverted(
                  Codecs.STRING,
                  stored -> {
                    String[] fields = stored.split(",", -1);
                    return new Charge(
                        "north",
                        fields[0],
                        Instant.EPOCH,
                        fields.length > 1 ? Long.parseLong(fields[1]) : 0);
                  },
                  charge -> charge.customer + "," + charge.cents));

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
    String renamedCustomer = parameters.getString("renamedCustomer", "");
    UnaryOperator<String> selectKey =
        customer ->
            customer.equals(renamedCustomer) ? "renamed" : stripsKeys ? customer.strip() : customer;
    Function<Charge, String> selector =
        parameters.getBoolean("keysByGateway", false)
            ? Charge::gateway
            : selectKey.compose(Charge::customer);
    if (parameters.getBoolean("usesClock", false)) {
      defineClockReminders(pipeline, selectKey);
      return;
    }
    if (parameters.getBoolean("usesIdleWindows", false)) {
      defineIdleWindows(pipeline, selectKey);
      return;
    }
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
    if (parameters.getBoolean("delaysCharges", false)) {
      charges =
          charges
              .<Charge>process(
                  "delay",
                  Codecs.ofRecord(Charge.class),
                  (context, emitter) ->
                      new Reminder(
                          context,
                          invoice ->
                              emitter.emit(
                                  new Charge(
                                      "north", invoice.customer, Instant.EPOCH, invoice.cents)),
                          Duration.ofDays(30)))
              .keyBy(CUSTOMER, selector);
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
            : parameters.getBoolean("hasReminders", false)
                ? charges.process(
                    "remind",
                    Codecs.ofRecord(Invoice.class),
                    (context, emitter) -> new Reminder(context, emitter, Duration.ofDays(1)))
                : charges.aggregateWindows(
                    "monthly",
                    hopDays > 0
                        ? EventWindows.ofHopping(Duration.ofDays(4), Duration.ofDays(hopDays))
                        : EventWindows.ofMonths(ZoneId.of(parameters.getString("zone", "UTC"))),
                    aggregate);
    if (parameters.getBoolean("mapsInvoices", false)) {
      invoices = invoices.map("tax", Codecs.ofRecord(Invoice.class), invoice -> invoice);
    }
    if (parameters.getBoolean("filtersInvoices", false)) {
      invoices = invoices.filter("positive", invoice -> invoice.cents > 0);
    }
    (parameters.getBoolean("sortsInvoices", false)
            ? invoices
                .keyBy(CUSTOMER, selectKey.compose(Invoice::customer))
                .sortByTime("sort-invoices")
            : invoices)
        .writeTo("invoices", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    if (parameters.getBoolean("hasAudit", false)) {
      invoices.writeTo("audit", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    }
  }

  private static void defineClockReminders(Pipeline pipeline, UnaryOperator<String> selectKey) {
    var byCustomer = Guarantee.orderedBy(CUSTOMER).exactlyOnce();
    Output<Invoice> output = Output.of("invoices", Invoice.class);
    pipeline
        .readLines("lines", Key.ofString("line"), ',', 0)
        .map(
            "parse",
            Codecs.ofRecord(Charge.class),
            line -> new Charge("north", line.toString(), Instant.EPOCH, 1))
        .keyBy(CUSTOMER, selectKey.compose(Charge::customer))
        .commitArrivalOrder("arrival")
        .process(
            "remind",
            byCustomer,
            context -> new Reminder(context, context.getEmitter(output), Duration.ofMinutes(1)),
            output)
        .get(output)
        .keyBy(CUSTOMER, selectKey.compose(Invoice::customer))
        .process("forward", byCustomer, context -> context.getEmitter(output)::emit, output)
        .get(output)
        .writeTo("invoices", byCustomer);
  }

  private static void defineIdleWindows(Pipeline pipeline, UnaryOperator<String> selectKey) {
    var byCustomer = Guarantee.orderedBy(CUSTOMER).exactlyOnce();
    Output<Invoice> output = Output.of("invoices", Invoice.class);
    pipeline
        .readLines("lines", Key.ofString("line"), ',', 0)
        .map("parse", Codecs.ofRecord(Invoice.class), line -> new Invoice(line.toString(), 1))
        .keyBy(CUSTOMER, selectKey.compose(Invoice::customer))
        .commitArrivalOrder("arrival")
        .aggregateWindows(
            "count",
            Windows.ofTumbling(Invoice::cents, Duration.ofHours(1), Duration.ofMinutes(1)),
            new WindowAggregate<String, Invoice, Long, Invoice>(
                Codecs.LONG,
                0L,
                (count, invoice) -> count + 1,
                Codecs.ofRecord(Invoice.class),
                (customer, window, count) -> new Invoice(customer, count)))
        .map("tax", Codecs.ofRecord(Invoice.class), invoice -> invoice)
        .keyBy(CUSTOMER, selectKey.compose(Invoice::customer))
        .process("forward", byCustomer, context -> context.getEmitter(output)::emit, output)
        .get(output)
        .writeTo("invoices", byCustomer);
  }

  private static EventFlow<Charge, ?> readCharges(
      Pipeline pipeline, JobParameters parameters, String sourceName) {
    boolean stripsInMap = parameters.getBoolean("stripsInMap", false);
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
                    : requireNonNull(CODECS_BY_LAYOUT.get(parameters.getString("layout", "flat"))),
            charge ->
                stripsInMap
                    ? new Charge(charge.gateway, charge.customer.strip(), charge.time, charge.cents)
                    : charge);
  }
}
