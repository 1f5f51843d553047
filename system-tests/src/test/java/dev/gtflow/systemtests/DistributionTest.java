package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.systemtests.InstalledProduct.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses the installed commands as an operator would, on a local cluster with TLS. */
class DistributionTest {
  private static final String WORD_COUNT_JAR = "gtflow/examples/word-count/target/word-count.jar";
  private static final String MISWIRED_JAR = "gtflow/examples/miswired/target/miswired.jar";

  private static InstalledProduct product;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory.resolve("path with spaces"));
    int basePort = ClusterLayout.withFreePorts(4, 3).basePort();
    product.runCommand(
        "cluster start --data-dir data --nodes 4 --machines 3 --set tls=true --base-port "
            + basePort);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void printsItsVersion() throws Exception {
    assertThat(product.runCommand("--version")).matches("gtflow [0-9]+\\..*\n");
  }

  @Test
  void jvmWritesNothingToStandardOutput() throws Exception {
    Result result =
        product.runProcess(
            List.of(
                "env",
                "GTFLOW_JAVA_OPTIONS=-Xms32m -Xmn64m -Xmx256m -XX:+PrintCommandLineFlags",
                "gtflow/bin/gtflow",
                "--version"));

    assertThat(result.output()).matches("gtflow [0-9]+\\..*\n");
    assertThat(result.errors()).contains("[warning]", "-XX:+PrintCommandLineFlags");
  }

  /** G1's young generation has only a minimum, which leaves its maximum out of the flags. */
  @ParameterizedTest
  @CsvSource({
    "-XX:MaxRAM=1g -XX:ActiveProcessorCount=32, Parallel, 128",
    "-XX:MaxRAM=1g -XX:ActiveProcessorCount=2, Serial, 128",
    "-Xmx3g -XX:ActiveProcessorCount=1, Serial, 128",
    "-Xmx3g -XX:ActiveProcessorCount=4, Serial, 256",
    "-Xmx3g -XX:ActiveProcessorCount=32, Serial, 614",
    "-Xmx8g -XX:ActiveProcessorCount=32 -XX:+UseSerialGC, Serial, 768",
    "-XX:MaxRAM=16g -XX:ActiveProcessorCount=32, G1, 128"
  })
  void sizesHeapOfNodeFromItsCoresAndMemory(String options, String collector, long youngMib)
      throws Exception {
    Result result =
        product.runProcess(
            List.of(
                "env",
                "GTFLOW_JAVA_OPTIONS=" + options + " -XX:+PrintCommandLineFlags",
                "gtflow/bin/gtflow",
                "node",
                "--help"));

    assertThat(result.output())
        .contains("-XX:+Use" + collector + "GC", "-XX:NewSize=" + (youngMib << 20));
    assertThat(result.output().contains("-XX:MaxNewSize=")).isEqualTo(!collector.equals("G1"));
  }

  @Test
  void containsEveryFileThatTheManualLinksTo() throws Exception {
    Pattern relativeLink = Pattern.compile("]\\(([^):#\\s]+)[#)]");
    try (Stream<Path> files = Files.walk(product.resolvePath("gtflow/docs"))) {
      List<Path> targets = new ArrayList<>();
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        relativeLink
            .matcher(Files.readString(page))
            .results()
            .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
      }
      assertThat(targets).isNotEmpty().allMatch(Files::exists);
    }
  }

  @Test
  void miswiredJobIsRejectedLocallyAndByTheCluster() throws Exception {
    for (String command :
        List.of("check " + MISWIRED_JAR, "deploy --name miswired " + MISWIRED_JAR)) {
      Result result = product.tryCommand(command);
      assertThat(result.exitCode()).isEqualTo(3);
      assertThat(result.errors()).contains("channel \"charges\"", "commitArrivalOrder");
    }
    assertThat(product.runCommand("job list")).doesNotContain("miswired");
  }

  @Test
  void producerTokenCannotDeployAndLogsHoldNoToken() throws Exception {
    Result result =
        product.tryCommand(
            "deploy --config data/producer.properties --name other " + WORD_COUNT_JAR);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("permission ADMIN");
    String token = ClientConfig.load(product.resolvePath("data/producer.properties")).token();
    assertThat(product.resolvePath("data/logs/node-0.log"))
        .content()
        .contains("is ready")
        .doesNotContain(token);
  }

  @Test
  void jobKeepsItsStateThroughDiskLossAndUpgrade() throws Exception {
    Files.writeString(product.resolvePath("input.txt"), "to be\r\nto\r\n");
    product.runCommand("deploy --name words --partitions 1 --partitions count=2 " + WORD_COUNT_JAR);
    product.runCommand("send words lines input.txt --producer first");

    LocalCluster cluster = LocalCluster.open(product.resolvePath("data"));
    LocalNode node = cluster.getNode("node-0");
    cluster.killNode(node);
    Files.move(node.dataDirectory(), product.resolvePath("lost-disk"));
    product.runCommand("job upgrade --name words " + WORD_COUNT_JAR);
    product.runCommand("cluster start --data-dir data");
    product.runCommand("send words lines input.txt --producer first");
    product.runCommand("send words lines input.txt --producer second");
    product.runCommand("flush words");

    assertThat(product.runCommand("read words counts").lines())
        .hasSize(6)
        .contains("{\"word\":\"to\",\"count\":4}", "{\"word\":\"be\",\"count\":2}");
    JsonNode status = new ObjectMapper().readTree(product.runCommand("status --json"));
    assertThat(status.get("nodes").findValuesAsText("state"))
        .containsExactly("up", "up", "up", "up");
    assertThat(status.at("/nodes/0/pid").asLong())
        .isEqualTo(cluster.findProcess(node).orElseThrow().pid());
    assertThat(status.at("/nodes/3/role").asText()).isEqualTo("worker");
    assertThat(status.at("/jobs/0/tasks")).hasSize(3);
  }
}
