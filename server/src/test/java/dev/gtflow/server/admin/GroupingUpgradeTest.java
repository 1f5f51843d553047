package dev.gtflow.server.admin;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.Output;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades that change, or may change, the keys or windows of a job without event time. */
class GroupingUpgradeTest {
  record Charge(String customer, long cents) {}

  private static final int TRUCK_COUNT = 500;
  private static final Key<String> TRUCK = Key.ofString("truck");
  private static final Key<String> CUSTOMER = Key.ofString("customer");
  private static final Output<Charge> CHARGES =
      new Output<>("charges", Codecs.ofRecord(Charge.class));
  private static final Output<String> LINES = new Output<>("lines", Codecs.STRING);

  private final Set<String> parsedLines = new HashSet<>();
  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, simulator -> this::defineJob);

  @ParameterizedTest
  @ValueSource(strings = {"parse", "split", "bill", "round", "selector"})
  void refusesAChangeOfKeysInAnyStageBeforeTheKey(String stageName) {
    deployAndSend(Map.of());

    assertRefusal(createOptions(Map.of("upperCaseIn", stageName)), "now get the key \"C");

    sendLines();
    assertThat(readTotals()).contains(new Charge("c7", 200));
  }

  @Test
  void samplesSurviveRepartitioningsRestartsAndAStop() {
    deployAndSend(Map.of());
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    List.of("a", "b", "c").forEach(cluster::restartNode);

    assertRefusal(createOptions(Map.of("upperCaseIn", "split")), "now get the key \"C");
    upgradeJob(createOptions(Map.of("upperCaseIn", "none")));
  }

  @Test
  void aDryRunReportsChangedKeys() {
    deployAndSend(Map.of());

    assertRefusal(
        new UpgradeOptions(
            Map.of("upperCaseIn", "split"),
            Map.of(),
            false,
            false,
            false,
            true,
            Map.of(),
            Map.of()),
        "now get the key \"C");
  }

  @Test
  void aJobWithoutStateAcceptsAnyKeys() {
    cluster.awaitResult(cluster.deployJob(Map.of()));

    upgradeJob(createOptions(Map.of("upperCaseIn", "split")));

    sendLines();
    assertThat(readTotals()).contains(new Charge("C7", 100));
  }

  @Test
  void aStageThatNoSampleReachesNeedsTheStatement() {
    deployAndSend(Map.of("billedTripNumber", "9"));
    IntStream.range(0, 8).forEach(round -> sendLines());

    assertRefusal(createOptions(Map.of("upperCaseIn", "bill")), "its keys cannot be checked");
    assertRefusal(createOptions(Map.of("upperCaseIn", "none")), "--keys-unchanged");
    upgradeJob(createOptions(Map.of("billedTripNumber", "10")));
    upgradeJob(createOptions(Map.of("upperCaseIn", "none")).withUnchangedKeys());

    sendLines();
    assertThat(readTotals()).contains(new Charge("c7", 200));
  }

  @Test
  void operatorsGetOnlyRealRecordsAndNoneWithTheStatement() {
    deployAndSend(Map.of());
    parsedLines.clear();

    upgradeJob(createOptions(Map.of("upperCaseIn", "none")).withUnchangedKeys());
    assertThat(parsedLines).isEmpty();

    upgradeJob(createOptions(Map.of("upperCaseIn", "nothing")));
    assertThat(parsedLines).isNotEmpty().isSubsetOf(listLines());
  }

  @Test
  void refusesASelectorThatNormalizesASpellingWhichNoSampleHas() {
    deployAndSend(Map.of());

    assertRefusal(createOptions(Map.of("stripsKeys", "true")), "may have state for a key such as");
    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withUnchangedKeys());
  }

  @Test
  @KnownIssue(
      title = "An operator that changes a few unsampled keys passes an upgrade",
      failurePattern = "Expecting code to raise a throwable")
  void refusesAnOperatorThatChangesOneUnsampledKey() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    IntStream.range(0, 20).forEach(round -> sendLines());
    cluster.awaitResult(cluster.sendLines("t1,c1 "));

    assertRefusal(createOptions(Map.of("parserStrips", "true")), "--allow-regrouping");
  }

  @Test
  void aSampleRefutesTheStatement() {
    deployAndSend(Map.of("windows", "tumbling"));

    assertRefusal(
        createOptions(Map.of("upperCaseIn", "selector")).withUnchangedKeys(),
        "has state for the key \"t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tumbling", "sessions"})
  void refusesOtherWindowsWhileOneIsOpen(String kind) {
    deployAndSend(Map.of("windows", kind));
    UpgradeOptions shorter = createOptions(Map.of("windowMinutes", "40"));

    assertRefusal(shorter, "whose records now get other windows");
    assertRefusal(shorter.withUnchangedKeys(), "PT40M");

    cluster.simulator.runFor(Duration.ofMinutes(3));
    assertThat(readTotals()).hasSize(TRUCK_COUNT);
    upgradeJob(shorter);
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    String changedName = parameters.getString("upperCaseIn", "");
    boolean stripsKeys = parameters.getBoolean("stripsKeys", false);
    boolean parserStrips = parameters.getBoolean("parserStrips", false);
    long billedTripNumber = parameters.getLong("billedTripNumber", 1);
    String windowKind = parameters.getString("windows", "");
    Duration size = Duration.ofMinutes(parameters.getLong("windowMinutes", 60));
    UnaryOperator<String> select =
        key -> convertCase(changedName, "selector", stripsKeys ? key.strip() : key);
    var source = pipeline.readLines("lines", TRUCK, ',', 0);
    if (!windowKind.isEmpty()) {
      Duration idleTimeout = Duration.ofMinutes(2);
      source
          .keyBy(TRUCK, line -> select.apply(line.toString().split(",", -1)[0]))
          .aggregateWindows(
              "windows",
              windowKind.equals("tumbling")
                  ? Windows.<Text>ofTumbling(line -> 0, size, idleTimeout)
                  : Windows.<Text>ofSessions(line -> 0, size, idleTimeout),
              WindowAggregate.ofCount(
                  CHARGES.codec(), (truck, window, count) -> new Charge(truck, count)))
          .writeTo("totals", unordered().exactlyOnce());
      return;
    }
    source
        .process(
            "parse",
            context -> {
              var lines = context.getEmitter(LINES);
              return line -> {
                parsedLines.add(line.toString());
                String text = parserStrips ? line.toString().strip() : line.toString();
                lines.emit(convertCustomer(changedName, "parse", text));
              };
            },
            LINES)
        .get(LINES)
        .map("split", Codecs.STRING, line -> convertCustomer(changedName, "split", line))
        .keyBy(TRUCK, line -> line.split(",", -1)[0])
        .process(
            "bill",
            orderedBy(TRUCK).exactlyOnce(),
            context -> {
              var tripCount = context.getValueState("trips", Codecs.LONG);
              var charges = context.getEmitter(CHARGES);
              return line -> {
                tripCount.set(tripCount.getOrDefault(0L) + 1);
                if (tripCount.getOrDefault(0L) >= billedTripNumber) {
                  charges.emit(
                      new Charge(convertCase(changedName, "bill", line.split(",", -1)[1]), 100));
                }
              };
            },
            CHARGES)
        .get(CHARGES)
        .map(
            "round",
            CHARGES.codec(),
            charge -> new Charge(convertCase(changedName, "round", charge.customer), charge.cents))
        .keyBy(CUSTOMER, charge -> select.apply(charge.customer))
        // This stage selects the key and has no state, so the next one must inherit its findings.
        .commitArrivalOrder("merge")
        .process(
            "total",
            orderedBy(CUSTOMER).exactlyOnce(),
            context -> {
              var total = context.getValueState("cents", Codecs.LONG);
              var totals = context.getEmitter(CHARGES);
              return charge -> {
                total.set(total.getOrDefault(0L) + charge.cents);
                totals.emit(new Charge(context.getKey(), total.getOrDefault(0L)));
              };
            },
            CHARGES)
        .get(CHARGES)
        .writeTo("totals", unordered().exactlyOnce());
  }

  private static String convertCase(String changedName, String stageName, String text) {
    return changedName.equals(stageName) ? text.toUpperCase(Locale.ROOT) : text;
  }

  private static String convertCustomer(String changedName, String stageName, String line) {
    String[] fields = line.split(",", -1);
    return fields[0] + "," + convertCase(changedName, stageName, fields[1]);
  }

  private static List<String> listLines() {
    return IntStream.range(0, TRUCK_COUNT).mapToObj("t%1$d,c%1$d"::formatted).toList();
  }

  private static UpgradeOptions createOptions(Map<String, String> parameters) {
    return new UpgradeOptions(parameters, Map.of(), false);
  }

  private void deployAndSend(Map<String, String> parameters) {
    cluster.awaitResult(cluster.deployJob(parameters));
    sendLines();
  }

  private void sendLines() {
    cluster.awaitResult(cluster.sendLines(listLines().toArray(String[]::new)));
  }

  private List<Charge> readTotals() {
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    return cluster.readSink("totals", Charge.class);
  }

  private void upgradeJob(UpgradeOptions options) {
    cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, options));
  }

  private void assertRefusal(UpgradeOptions options, String message) {
    assertThatThrownBy(() -> upgradeJob(options))
        .hasMessageContaining(message)
        .extracting(failure -> RequestException.from(failure).getCode())
        .isEqualTo(AdminErrors.JOB_REJECTED);
  }
}
