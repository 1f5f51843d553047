package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.BenchMain;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchCommandTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;

  @Test
  void replaysSharesOfRecordingAndFailsWhenOneIsSentTwice() throws Exception {
    scenario.startCluster(1);
    scenario.deployFleetJob(true);
    assertThat(
            BenchMain.runCommand(
                "bench",
                "record",
                directory.resolve("load").toString(),
                "--rate=10000",
                "--trucks=100",
                "--gateways=2",
                "--duration=4"))
        .isZero();

    CompletableFuture<Integer> firstExitCode = CompletableFuture.supplyAsync(() -> replayShare(0));
    assertThat(replayShare(1)).isZero();
    assertThat(firstExitCode.join()).isZero();
    assertThat(replayShare(1)).isOne();
  }

  @SlowTest
  @ParameterizedTest
  @ValueSource(strings = {"storm", "zombie"})
  void outputIsExactAfterFaultWithFullBacklog(String fault) {
    assertThat(
            BenchMain.runCommand(
                "bench",
                "--jar=" + Scenario.FLEET_JAR,
                "--work-dir=" + directory,
                "--nodes=12",
                "--machines=3",
                "--no-fusion",
                "--partitions=2",
                "--trucks=2000",
                "--rate=60000",
                "--warmup=5",
                "--duration=60",
                "--set=failure.timeout.ms=30000",
                "--fault=" + fault,
                "--fault-target=join",
                "--fault-duration=18"))
        .isZero();
  }

  @SlowTest
  @ParameterizedTest
  @ValueSource(strings = {"--fault=kill", "--no-fusion", "--format=json", "--outage-gateways=0.5"})
  void deduplicatesAndRetiresExactly(String option) {
    assertThat(
            BenchMain.runCommand(
                "bench",
                "--jar=" + Scenario.FLEET_JAR,
                "--work-dir=" + directory,
                "--trucks=2000",
                "--rate=40000",
                "--dedup-ms=100000",
                "--retire-ms=5000",
                "--retirements=200",
                "--reconnect-interval=4",
                "--outage-start=4",
                "--outage-duration=8",
                "--warmup=2",
                "--duration=25",
                option))
        .isZero();
  }

  private int replayShare(int processIndex) {
    return BenchMain.runCommand(
        "bench",
        "--config=" + scenario.cluster.getClientConfigFile(),
        "--no-deploy",
        "--input=" + directory.resolve("load"),
        "--speed=2",
        "--window-ms=1000",
        "--warmup=0",
        "--duration=2",
        "--processes=2",
        "--process-index=" + processIndex);
  }
}
