package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Job code that fills the heap or exits in ways that the inserted checks do not see. */
class FatalJobCodeTest {
  private static final String JOB = "fatal";

  @RegisterExtension final Scenario scenario = new Scenario();

  /** Runs the action that each line names. */
  public static final class FatalJob implements Job {
    private static final ThreadLocal<List<byte[]>> RETAINED =
        ThreadLocal.withInitial(ArrayList::new);

    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      List<byte[]> table = new ArrayList<>();
      for (boolean hasTable = parameters.getBoolean("table", false); hasTable; ) {
        table.add(new byte[64 << 10]);
        LockSupport.parkNanos(1_000_000);
      }
      pipeline
          .readLines("lines")
          .map("run", Codecs.TEXT, FatalJob::runAction)
          .writeTo("output", Guarantee.unordered().exactlyOnce());
    }

    private static Text runAction(Text line) {
      if (line.toString().equals("exit")) {
        try {
          System.class.getMethod("exit", int.class).invoke(null, 0);
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException(e);
        }
      }
      RETAINED.get().add(new byte[64 << 10]);
      LockSupport.parkNanos(1_000_000);
      return line;
    }
  }

  @BeforeEach
  void startServer() throws Exception {
    scenario.startCluster(
        ClusterLayout.withFreePorts(1, 1),
        Map.of(LocalCluster.JVM_OPTIONS, "-Xms160m -Xmn40m -Xmx160m"));
  }

  @Test
  void allocationLoopInDefineFailsOnlyTheDeploy() {
    DeployOptions options =
        new DeployOptions(Map.of("table", "true"), Optional.empty(), Map.of(), true, Map.of());

    assertThatThrownBy(
            () ->
                scenario
                    .job
                    .getAdmin()
                    .deployJob(JOB, JobJars.buildJar(FatalJob.class), options)
                    .join())
        .hasMessageContaining("job code has filled");

    assertThat(isServerRunning()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"exit, 1, it called System.exit", "leak, 2, the heap was full"})
  void taskThatKeepsEndingItsOwnersIsSuspended(String action, int exitCount, String expectedCause)
      throws Exception {
    scenario.job.getAdmin().finalizeUpgrade().join();
    scenario
        .job
        .getAdmin()
        .deployJob(JOB, JobJars.buildJar(FatalJob.class), DeployOptions.DEFAULT)
        .join();
    Producer producer =
        scenario.job.getClient().openProducer(JOB, "lines", ProducerOptions.DEFAULT);

    for (int exitIndex = 0; exitIndex < exitCount; exitIndex++) {
      Collections.nCopies(5000, action).forEach(producer::sendLine);
      scenario.waitUntil("the server's exit", Scenario.REPAIR_TIMEOUT, () -> !isServerRunning());
      scenario.cluster.start();
    }

    scenario.waitUntil(
        "the suspension",
        Scenario.PROGRESS_LIMIT,
        () ->
            String.valueOf(scenario.job.fetchStatus().findJob(JOB).orElseThrow().stallCause())
                .contains(expectedCause));
    assertThat(isServerRunning()).isTrue();
  }

  private boolean isServerRunning() {
    return scenario.cluster.findProcess(scenario.cluster.getNodes().get(0)).isPresent();
  }
}
