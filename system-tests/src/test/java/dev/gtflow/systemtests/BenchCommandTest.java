package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.BenchMain;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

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
