package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.admin.InvoiceJob.Invoice;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades of an {@link InvoiceJob} with open windows and waiting records. */
class EventTimeUpgradeTest {
  private static final int CUSTOMER_COUNT = 20;

  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, simulator -> new InvoiceJob());

  @ParameterizedTest
  @CsvSource({"'',false", "sort,false", "sort,true"})
  void refusesAChangedKeySelector(String sortName, String isReordered) {
    cluster.awaitResult(cluster.deployJob(Map.of("sortName", sortName)));
    sendCharges("c%d ", 100);

    assertRefusal(
        createOptions(Map.of("stripsKeys", "true", "isReordered", isReordered)),
        "whose records now get the key");

    sendCharges("c%d ", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d ", 500));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheKeySelectorOfARecordWithOtherFields(boolean isMigration) {
    cluster.awaitResult(cluster.deployJob(Map.of("hasAudit", Boolean.toString(isMigration))));
    sendCharges("c%d ", 100);

    assertRefusal(
        createOptions(Map.of("isExtended", "true", "hasAudit", "false", "stripsKeys", "true"))
            .withDataLoss(),
        "whose records now get the key");
    upgradeJob(createOptions(Map.of("isExtended", "true", "hasAudit", "false")).withDataLoss());
    assertRefusal(createOptions(Map.of("stripsKeys", "true")), "whose records now get the key");

    sendCharges("c%d ", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d ", 500));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAShorterHopForOpenWindows(boolean isMigration) {
    cluster.awaitResult(
        cluster.deployJob(Map.of("hopDays", "4", "hasAudit", Boolean.toString(isMigration))));
    upgradeJob(createOptions(Map.of("hopDays", "2")));
    sendCharges("c%d", 100);

    assertRefusal(
        createOptions(Map.of("hopDays", "1", "hasAudit", "false")).withDataLoss(),
        "whose records now get other windows");
  }

  @Test
  void anAllowedChangeOfWindowsIsNotRefusedAgain() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d", 100);
    upgradeJob(createOptions(Map.of("zone", "America/New_York")).withRegrouping());

    upgradeJob(createOptions(Map.of("hasAudit", "true")));

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d", 100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAllowedRegroupingReleasesTheWaitingRecords(boolean isFused) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of("sortName", "sort"), Optional.of(3), Map.of(), isFused, Map.of())));
    sendCharges("c%d ", 100);

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    upgradeJob(createOptions(Map.of("zone", "Z")));
    sendCharges("c%d ", 400);

    assertRefusal(createOptions(Map.of("stripsKeys", "false")), "--allow-regrouping");
    assertThat(closeAndReadInvoices().stream().mapToLong(Invoice::cents).sum())
        .isEqualTo(500L * CUSTOMER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterStagesAcceptTheResultsOfRegroupedWindows(boolean isFused) {
    deployWithInvoiceSort("hasAudit", isFused);
    sendCharges("c%d ", 100);

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    upgradeJob(createOptions(Map.of("hasAudit", "false")).withDataLoss());
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d ", 100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterStagesAcceptTheResultsOfRegroupedSessions(boolean isFused) {
    deployWithInvoiceSort("hasSessions", isFused);
    sendCharges("c%d ", 100);
    sendMark("2027-01-10T00:30:00Z");
    // These events wait, and open their sessions after the upgrade.
    sendLines(
        IntStream.range(0, CUSTOMER_COUNT)
            .boxed()
            .flatMap(
                index ->
                    Stream.of(
                        formatCharge("c%d ".formatted(index), 40_000, 7),
                        formatCharge("c%d ".formatted(index), 20_000, 5))));

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    sendMark("2027-01-10T11:30:00Z");

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(100, 7, 5).flatMap(cents -> listInvoices("c%d ", cents).stream()).toList());
  }

  @Test
  void regroupedResultsPassAnUnfusedStageWithoutAKey() {
    deployWithInvoiceSort("mapsInvoices", /* isFused= */ false);
    sendCharges("c%d ", 100);

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    sendMark("2027-02-01T00:00:00Z");
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getJob().toString()).doesNotContain("does not belong");
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d ", 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void regroupedResultsPassSeveralStagesWithoutAKey(int mapPartitionCount) {
    deployWithTwoStatelessStages(mapPartitionCount);
    sendCharges("c%d ", 100);

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    List.of("a", "b", "c").forEach(cluster::restartNode);
    sendCharges("c%d ", 7);

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(listInvoices("c%d ", 100).stream(), listInvoices("c%d", 7).stream())
                .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterStagesAcceptTheResultsOfRegroupedTimers(boolean isFused) {
    deployWithInvoiceSort("hasReminders", isFused);
    sendCharges("c%d ", 100);
    sendMark("2027-01-10T00:30:00Z");
    // These events wait, and set their timers after the upgrade.
    sendLines(
        IntStream.range(0, CUSTOMER_COUNT)
            .mapToObj(index -> formatCharge("c%d ".formatted(index), 10 * 86_400, 5)));

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    sendMark("2027-01-21T12:00:00Z");
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getJob().toString()).doesNotContain("does not belong", "changed the key");
    List.of("a", "b", "c").forEach(cluster::restartNode);

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(100, 100, 100, 105, 105, 105)
                .flatMap(cents -> listInvoices("c%d ", cents).stream())
                .toList());
  }

  @Test
  @KnownIssue(
      title = "An allowed regrouping can suspend a later stage",
      failurePattern = "a stage changed the key from")
  void laterStagesAcceptTheResultsOfRegroupedClockTimers() {
    cluster.awaitResult(cluster.deployJob(Map.of("usesClock", "true")));
    sendLines(Stream.of("c "));

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());
    cluster.simulator.runFor(Duration.ofSeconds(200));

    assertThat(cluster.getJob().toString()).doesNotContain("changed the key");
    assertThat(cluster.readSink("invoices", Invoice.class))
        .hasSize(3)
        .containsOnly(new Invoice("c ", 1));
  }

  @ParameterizedTest
  @CsvSource({"flat,nested", "nested,flat", "flat,wrapped", "wrapped,flat"})
  void refusesAChangedKeyFromAMovedField(String oldLayout, String newLayout) {
    cluster.awaitResult(cluster.deployJob(Map.of("layout", oldLayout)));
    sendCharges("c%d ", 100);

    assertRefusal(
        createOptions(Map.of("layout", newLayout, "stripsKeys", "true")),
        "whose records now get the key");
  }

  @Test
  void refusesAKeyFromAFieldAddedAtTheIndexOfAMovedAndRenamedKeyField() {
    cluster.awaitResult(cluster.deployJob(Map.of("layout", "minimal")));
    sendCharges("c%d", 100);

    assertRefusal(
        createOptions(Map.of("layout", "payer", "keysByGateway", "true")), "--allow-regrouping");
  }

  @Test
  void refusesAKeyFromAFieldAddedAtTheIndexOfAMovedKeyField() {
    cluster.awaitResult(cluster.deployJob(Map.of("layout", "minimal")));
    sendCharges("c%d", 100);

    assertRefusal(
        createOptions(Map.of("layout", "header", "keysByGateway", "true")), "--allow-regrouping");
  }

  @ParameterizedTest
  @CsvSource({"flat,nested", "nested,flat", "flat,wrapped", "wrapped,flat"})
  void aMovedKeyFieldNeedsNoRegrouping(String oldLayout, String newLayout) {
    cluster.awaitResult(cluster.deployJob(Map.of("layout", oldLayout)));
    sendCharges("c%d ", 100);

    assertRefusal(
        createOptions(Map.of("layout", newLayout, "stripsKeys", "true")),
        "whose records now get the key \"c");
    upgradeJob(createOptions(Map.of("layout", newLayout)));

    sendCharges("c%d ", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d ", 500));
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "nested", "wrapped"})
  void aRetypedKeyFieldKeepsItsState(String layout) {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d", 100);

    upgradeJob(createOptions(Map.of("layout", layout)));

    sendCharges("c%d", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d", 500));
  }

  @ParameterizedTest
  @ValueSource(strings = {"C7", "07", "c-7", "c\u00e97", "c7777777777"})
  void refusesAKeySelectorThatChangesAnUnusualSpelling(String customer) {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendLines(IntStream.range(0, 3000).mapToObj(index -> formatCharge("c" + index, 0, 1)));
    sendLines(Stream.of(formatCharge(customer, 0, 1)));
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    List.of("a", "b", "c").forEach(cluster::restartNode);

    assertRefusal(
        createOptions(Map.of("renamedCustomer", customer)), "whose records now get the key");
  }

  @Test
  void refusesAKeySelectorThatChangesOneOrdinaryKey() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendLines(IntStream.range(0, 3000).mapToObj(index -> formatCharge("c" + index, 0, 1)));

    assertRefusal(
        createOptions(Map.of("renamedCustomer", "c2999")), "whose records now get the key");
  }

  @Test
  void refusesAnUpstreamMapThatChangesTheKeys() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d ", 100);

    assertRefusal(createOptions(Map.of("stripsInMap", "true")), "whose records now get the key");
  }

  @Test
  void laterStagesAcceptTheWindowsThatRegroupedTimersOpen() {
    deployWithInvoiceSort("delaysCharges", /* isFused= */ true);
    sendCharges("c%d ", 100);

    upgradeJob(createOptions(Map.of("stripsKeys", "true")).withRegrouping());

    assertThat(closeAndReadInvoices())
        .hasSize(3 * CUSTOMER_COUNT)
        .hasSameElementsAs(listInvoices("c%d ", 100));
  }

  @Test
  void anAllowedRegroupingOfAStoppedJobNeedsNoChangedSample() {
    deployWithInvoiceSort("hasAudit", /* isFused= */ true);
    sendLines(IntStream.range(0, 3000).mapToObj(index -> formatCharge("c" + index, 0, 1)));
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));

    upgradeJob(createOptions(Map.of("renamedCustomer", "c2999")).withRegrouping());
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
    sendMark("2027-02-01T00:00:00Z");
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getJob().toString()).doesNotContain("changed the key");
    assertThat(closeAndReadInvoices()).hasSize(3000).contains(new Invoice("c2999", 1));
  }

  @Test
  void anAllowedRegroupingNeedsNoChangedSample() {
    deployWithInvoiceSort("hasAudit", /* isFused= */ true);
    sendLines(IntStream.range(0, 3000).mapToObj(index -> formatCharge("c" + index, 0, 1)));

    upgradeJob(createOptions(Map.of("renamedCustomer", "c2999")).withRegrouping());

    assertThat(closeAndReadInvoices()).hasSize(3000).contains(new Invoice("c2999", 1));
  }

  @Test
  void refusesAKeySelectorThatChangesOneKeyAmongMany() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendLines(IntStream.range(0, 3000).mapToObj(index -> formatCharge("c" + index, 0, 1)));
    sendLines(Stream.of(formatCharge("last ", 0, 1)));

    assertRefusal(createOptions(Map.of("stripsKeys", "true")), "whose records now get the key");
  }

  @Test
  void refusesAKeySelectorOfARecordThatValidatesAnAddedField() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d ", 100);

    assertRefusal(
        createOptions(Map.of("isExtended", "true", "checksVersion", "true", "stripsKeys", "true")),
        "whose records now get the key");
  }

  @Test
  void mixedVersionsRouteWaitingEventsByTheNewSelector() {
    cluster.awaitResult(cluster.deployJob(Map.of("rejectsBlanks", "true")));
    sendCharges("c%d", 1);
    sendCharges("c%d ", 100);
    sendMark("2027-02-01T00:00:00Z");

    upgradeJob(
        createOptions(Map.of("stripsKeys", "true", "rejectsBlanks", "false"))
            .withMixedVersions()
            .withUnchangedKeys());

    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d", 101));
  }

  @Test
  void mixedVersionsRouteNoEventToAFinalWindow() {
    cluster.awaitResult(cluster.deployJob(Map.of("rejectsBlanks", "true")));
    sendCharges("c%d", 1);
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    String customer =
        IntStream.range(0, CUSTOMER_COUNT)
            .mapToObj("c%d "::formatted)
            .filter(name -> computePartition(name) != computePartition(name.strip()))
            .findFirst()
            .orElseThrow();
    sendLines(Stream.of(formatCharge(customer, 0, 100)));
    sendMark("2027-02-01T00:00:00Z");

    assertRefusal(
        createOptions(Map.of("stripsKeys", "true", "rejectsBlanks", "false"))
            .withMixedVersions()
            .withUnchangedKeys(),
        "whose results for that time are final");

    upgradeJob(createOptions(Map.of("rejectsBlanks", "false")).withMixedVersions());
    assertThat(closeAndReadInvoices())
        .hasSize(CUSTOMER_COUNT + 1)
        .contains(new Invoice(customer, 100));
  }

  @Test
  void refusesAnotherTimeZoneForOpenWindows() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d", 100);

    assertRefusal(
        createOptions(Map.of("zone", "America/New_York")),
        "months in America/New_York instead of months in Z");
    upgradeJob(createOptions(Map.of("zone", "Etc/UTC")));

    sendCharges("c%d", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d", 500));
  }

  @Test
  void removesAnAddedSink() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendCharges("c%d", 100);
    upgradeJob(createOptions(Map.of("hasAudit", "true")));

    upgradeJob(createOptions(Map.of("hasAudit", "false")).withDataLoss());

    sendCharges("c%d", 400);
    assertThat(closeAndReadInvoices())
        .containsExactlyInAnyOrderElementsOf(listInvoices("c%d", 500));
  }

  @Test
  void aMigrationConvertsABroadcastTable() {
    cluster.awaitResult(cluster.deployJob(Map.of("joinsRates", "true")));
    sendLines(Stream.of(formatCharge("rate", -1, 7)));
    sendCharges("c%d", 100);

    upgradeJob(createOptions(Map.of("isReordered", "true")));

    sendCharges("c%d", 400);
    assertThat(closeAndReadInvoices())
        .hasSize(CUSTOMER_COUNT + 1)
        .containsAll(listInvoices("c%d", 3500));
  }

  @Test
  void aMigrationConvertsTheRunsOfALargeSort() {
    int chargeCount = 40_000;
    cluster.awaitResult(cluster.deployJob(Map.of("sortName", "sort")));
    sendLines(
        IntStream.range(0, chargeCount)
            .mapToObj(index -> formatCharge("c", chargeCount - index, 3)));
    sendMark("2027-01-10T00:00:10Z");

    upgradeJob(
        createOptions(Map.of("isReordered", "true", "sortName", "renamed"))
            .withRules(Map.of("sort", "renamed"), Map.of()));

    assertThat(closeAndReadInvoices()).containsExactly(new Invoice("c", 3L * chargeCount));
  }

  @Test
  void aMigrationKeepsFinalTimes() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendMark("2027-02-01T00:00:00Z");

    assertRefusal(
        createOptions(Map.of("isReordered", "true", "gateways", "north,west")),
        "the results before 2027-02-01T00:00:00Z are final");
  }

  private static int computePartition(String key) {
    byte[] bytes = Codecs.STRING.encode(key);
    return Partitioner.computePartition(bytes, 0, bytes.length, 3);
  }

  private static UpgradeOptions createOptions(Map<String, String> parameters) {
    return new UpgradeOptions(parameters, Map.of(), false);
  }

  private void deployWithInvoiceSort(String enabledParameter, boolean isFused) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of("sortsInvoices", "true", enabledParameter, "true"),
                Optional.of(3),
                Map.of(),
                isFused,
                Map.of())));
  }

  private void deployWithTwoStatelessStages(int mapPartitionCount) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of("sortsInvoices", "true", "mapsInvoices", "true", "filtersInvoices", "true"),
                Optional.of(3),
                Map.of("tax", mapPartitionCount),
                false,
                Map.of())));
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

  private static List<Invoice> listInvoices(String customerFormat, long cents) {
    return IntStream.range(0, CUSTOMER_COUNT)
        .mapToObj(index -> new Invoice(customerFormat.formatted(index), cents))
        .toList();
  }

  private void sendCharges(String customerFormat, long cents) {
    sendLines(
        IntStream.range(0, CUSTOMER_COUNT)
            .mapToObj(index -> formatCharge(customerFormat.formatted(index), 0, cents)));
  }

  private static String formatCharge(String customer, long offsetSeconds, long cents) {
    return "{\"gateway\":\"north\",\"customer\":\"%s\",\"time\":\"%s\",\"cents\":%d}"
        .formatted(
            customer, Instant.parse("2027-01-10T00:00:00Z").plusSeconds(offsetSeconds), cents);
  }

  private void sendMark(String time) {
    sendLines(Stream.of("{\"gateway\":\"north\",\"completeBefore\":\"%s\"}".formatted(time)));
  }

  private void sendLines(Stream<String> lines) {
    cluster.awaitResult(cluster.sendLines(lines.toArray(String[]::new)));
  }

  private List<Invoice> closeAndReadInvoices() {
    sendMark("infinity");
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    return cluster.readSink("invoices", Invoice.class);
  }
}
