package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs an event-time job with dead letters through random upgrades, migrations, repartitionings,
 * suspended tasks and crashes, and compares its invoices with a model.
 */
@Execution(ExecutionMode.CONCURRENT)
class EventTimeChangeTest {
  record Charge(String gateway, String truck, long seconds, long id, long cents) {}

  record ReorderedCharge(long cents, long id, long seconds, String truck, String gateway) {}

  record Invoice(String customer, long startSeconds, long cents) {}

  private static final int COMMAND_COUNT = 8;
  private static final int WINDOW_SECONDS = 25;
  private static final List<String> GATEWAYS = List.of("north", "south", "west");
  private static final Key<String> TRUCK = Key.ofString("truck");
  private static final Key<String> CUSTOMER = Key.ofString("customer");
  private static final Codec<Invoice> INVOICES = Codecs.ofRecord(Invoice.class);
  private static final Codec<Charge> REORDERED_CHARGES =
      Codecs.ofConverted(
          Codecs.ofRecord(ReorderedCharge.class),
          row -> new Charge(row.gateway, row.truck, row.seconds, row.id, row.cents),
          row -> new ReorderedCharge(row.cents, row.id, row.seconds, row.truck, row.gateway));

  private final List<String> commandLog = new ArrayList<>();
  private final List<Charge> charges = new ArrayList<>();
  private final NavigableMap<Long, Long> ratesBySeconds = new TreeMap<>();
  private final Map<String, AsyncProducer> producersBySource = new TreeMap<>();
  private Simulator simulator;
  private RandomGenerator random;
  private DeployedJob deployment;
  private String failingStage = "";
  private long markSeconds;
  private long fixedVersion;

  static LongStream listSeeds() {
    return GeneratedJobTest.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void invoicesAndDeadLettersMatchTheModel(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    ClusterShape shape = ClusterShape.drawShape(random, 3);
    DeployOptions options =
        new DeployOptions(
            Map.of(DeadLetter.PARAMETER_PREFIX + "price", "true"),
            Optional.of(shape.partitionCount()),
            Map.of(),
            random.nextInt(4) > 0,
            Map.of());
    deployment = new DeployedJob(simulator, shape, this::defineJob, options);
    List.of("rates", "charges")
        .forEach(source -> producersBySource.put(source, deployment.openProducer(source)));
    try {
      for (int index = 0; index < COMMAND_COUNT; index++) {
        runRandomCommand();
      }
      sendInput();
      sendMarks("infinity");
      producersBySource.values().forEach(producer -> simulator.await(producer.flush(), TIMEOUT));
      deployment.flushChannels();
      assertThat(deployment.readSink("invoices", INVOICES))
          .containsExactlyInAnyOrderElementsOf(computeInvoices());
      assertThat(deployment.readSink("price-dead-letters", DeadLetter.OUTPUT.codec()))
          .hasSameSizeAs(charges.stream().filter(charge -> charge.cents < 0).toList());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(e + " after\n" + options + "\n" + String.join("\n", commandLog), e);
    }
  }

  private void runRandomCommand() {
    failingStage = random.nextInt(3) == 0 ? choose(List.of("convert", "price", "total")) : "";
    commandLog.add("failing stage: " + failingStage);
    fixedVersion++;
    sendInput();
    deployment.awaitWithPowerLoss(
        DeployedJob.tolerateFailedDrain(startChange(), !failingStage.isEmpty(), commandLog),
        random,
        commandLog);
    if (!failingStage.isEmpty()) {
      failingStage = "";
      simulator.await(deployment.startChange(ChangeJob.Action.RESUME), TIMEOUT);
    }
  }

  private CompletableFuture<Void> startChange() {
    if (random.nextInt(3) == 0) {
      Optional<Integer> count = Optional.of(random.nextInt(1, 4));
      Map<String, Integer> stageCounts =
          Map.of(choose(deployment.getPlan().graph().stages()).name(), random.nextInt(1, 4));
      commandLog.add("repartition " + count + stageCounts);
      return deployment.startRepartition(count, stageCounts);
    }
    // Only the code that is deployed now fails, as if the upgrade were its fix.
    Map<String, String> parameters = new TreeMap<>(Map.of("version", Long.toString(fixedVersion)));
    if (random.nextBoolean()) {
      parameters.put(
          choose(List.of("isReordered", "hasAudit")), Boolean.toString(random.nextBoolean()));
    }
    commandLog.add("upgrade " + parameters);
    return deployment.startUpgrade(
        new UpgradeOptions(parameters, Map.of(), false).withDataLoss().withMixedVersions());
  }

  /** Sends charges in any order and with repeats, some of which stay beyond the next marks. */
  private void sendInput() {
    long rate = random.nextInt(1, 9);
    ratesBySeconds.put(markSeconds, rate);
    sendLines(
        "rates", List.of(formatCharge(new Charge(choose(GATEWAYS), "all", markSeconds, 0, rate))));
    List<String> lines = new ArrayList<>();
    for (int count = random.nextInt(20, 150); count > 0; count--) {
      Charge charge =
          new Charge(
              choose(GATEWAYS),
              "t" + random.nextInt(20),
              markSeconds + random.nextInt(40),
              charges.size(),
              random.nextInt(-5, 100));
      charges.add(charge);
      lines.addAll(Collections.nCopies(random.nextInt(1, 3), formatCharge(charge)));
    }
    sendLines("charges", lines);
    markSeconds += random.nextInt(1, 30);
    sendMarks(Instant.ofEpochSecond(markSeconds).toString());
  }

  private void sendMarks(String time) {
    List<String> lines =
        GATEWAYS.stream()
            .map(
                gateway ->
                    "{\"gateway\":\"%s\",\"completeBefore\":\"%s\"}".formatted(gateway, time))
            .toList();
    List.of("rates", "charges").forEach(source -> sendLines(source, lines));
  }

  private void sendLines(String source, List<String> lines) {
    AsyncProducer producer = producersBySource.get(source);
    assertThat(simulator.runUntil(producer::hasCapacity, TIMEOUT)).isTrue();
    producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
    simulator.runFor(Duration.ofMillis(random.nextInt(200)));
  }

  private static String formatCharge(Charge charge) {
    return "{\"gateway\":\"%s\",\"truck\":\"%s\",\"seconds\":%d,\"id\":%d,\"cents\":%d}"
        .formatted(charge.gateway, charge.truck, charge.seconds, charge.id, charge.cents);
  }

  private List<Invoice> computeInvoices() {
    Map<Invoice, Long> totals = new HashMap<>();
    for (Charge charge : charges) {
      if (charge.cents >= 0) {
        totals.merge(
            new Invoice(
                selectCustomer(charge), charge.seconds - charge.seconds % WINDOW_SECONDS, 0),
            charge.cents * ratesBySeconds.floorEntry(charge.seconds).getValue(),
            Long::sum);
      }
    }
    return totals.entrySet().stream()
        .map(
            total ->
                new Invoice(total.getKey().customer, total.getKey().startSeconds, total.getValue()))
        .toList();
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    long version = parameters.getLong("version", -1);
    Codec<Charge> codec =
        parameters.getBoolean("isReordered", false)
            ? REORDERED_CHARGES
            : Codecs.ofRecord(Charge.class);
    var rates =
        readCharges(pipeline, "rates")
            .map("convert-rates", codec, rate -> rate)
            .keyBy(Key.ofString("tariff"), Charge::truck);
    var invoices =
        readCharges(pipeline, "charges")
            .map("convert", codec, charge -> passOrFail("convert", version, charge))
            .keyBy(TRUCK, Charge::truck)
            .deduplicate("unique", Codecs.LONG, Charge::id, Duration.ofSeconds(30))
            .joinBroadcast(
                "price",
                rates,
                charge -> "all",
                codec,
                (charge, rate) ->
                    applyRate(passOrFail("price", version, charge), rate.orElseThrow()))
            .keyBy(CUSTOMER, EventTimeChangeTest::selectCustomer)
            .aggregateWindows(
                "total",
                EventWindows.ofTumbling(Duration.ofSeconds(WINDOW_SECONDS)),
                new WindowAggregate<String, Charge, Long, Invoice>(
                    Codecs.LONG,
                    0L,
                    (sum, charge) -> sum + passOrFail("total", version, charge).cents,
                    INVOICES,
                    (customer, window, sum) ->
                        new Invoice(customer, window.startMillis() / 1000, sum)));
    invoices.writeTo("invoices", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    if (parameters.getBoolean("hasAudit", false)) {
      invoices.writeTo("audit", Guarantee.orderedBy(CUSTOMER).exactlyOnce());
    }
  }

  private static EventFlow<Charge, ?> readCharges(Pipeline pipeline, String sourceName) {
    return pipeline.readEvents(
        sourceName,
        RecordFormat.ofJson(Charge.class),
        "gateway",
        Completeness.<Charge>of(charge -> Instant.ofEpochSecond(charge.seconds), GATEWAYS));
  }

  private static Charge applyRate(Charge charge, Charge rate) {
    if (charge.cents < 0) {
      throw new IllegalArgumentException("cents is negative");
    }
    return new Charge(
        charge.gateway, charge.truck, charge.seconds, charge.id, charge.cents * rate.cents);
  }

  private static String selectCustomer(Charge charge) {
    return "c" + charge.truck.hashCode() % 6;
  }

  private Charge passOrFail(String stageName, long version, Charge charge) {
    if (stageName.equals(failingStage) && version != fixedVersion && charge.id % 16 == 0) {
      // Unlike an exception, this never becomes a dead letter.
      throw new AssertionError("the job is set to fail");
    }
    return charge;
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
