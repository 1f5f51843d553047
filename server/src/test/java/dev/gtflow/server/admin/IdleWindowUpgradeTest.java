package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.admin.InvoiceJob.Invoice;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Allowed regroupings of an {@link InvoiceJob} whose windows close by idle timers. */
class IdleWindowUpgradeTest {
  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, simulator -> new InvoiceJob());

  @Test
  void idleWindowsWithUnchangedKeysPassAnUnfusedMap() {
    assertIdleWindowsCloseAfterRegrouping("c%d");
  }

  @Test
  @KnownIssue(
      title = "An allowed regrouping can suspend a later stage",
      failurePattern = "does not belong to partition")
  void regroupedIdleWindowsPassAnUnfusedMap() {
    assertIdleWindowsCloseAfterRegrouping("c%d ");
  }

  private void assertIdleWindowsCloseAfterRegrouping(String customerFormat) {
    List<String> customers =
        IntStream.range(0, 20).mapToObj(index -> customerFormat.formatted(index)).toList();
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of("usesIdleWindows", "true"), Optional.of(3), Map.of(), false, Map.of())));
    cluster.awaitResult(cluster.sendLines(customers.toArray(String[]::new)));

    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(Map.of("stripsKeys", "true"), Map.of(), false).withRegrouping()));
    cluster.simulator.runFor(Duration.ofSeconds(100));

    assertThat(cluster.getJob().toString()).doesNotContain("does not belong");
    assertThat(cluster.readSink("invoices", Invoice.class))
        .containsExactlyInAnyOrderElementsOf(
            customers.stream().map(customer -> new Invoice(customer, 1)).toList());
  }
}
