package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.systemtests.InstalledProduct.Result;
import dev.gtflow.systemtests.ProcessKubelet.PodCounts;
import java.io.File;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs the distribution's Helm chart in a real control plane, and runs its pods as processes.
 * It needs helm, kubectl, etcd and Kubernetes' servers, of version 1.33 or later, on the PATH.
 */
@SlowTest
@Timeout(900)
class KubernetesTest {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 200;
  private static final List<String> SERVERS = List.of("g-server-0", "g-server-1", "g-server-2");

  private final List<AutoCloseable> resources = new ArrayList<>();
  private InstalledProduct product;
  private KubernetesControlPlane cluster;
  private ProcessKubelet kubelet;
  private int port;
  private Writer input = Writer.nullWriter();
  private int roundCount;

  @BeforeEach
  void startControlPlane(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "kube-apiserver"))),
        "kube-apiserver is on the PATH");
    product = new InstalledProduct(directory);
    cluster = new KubernetesControlPlane(directory.resolve("control-plane"));
    kubelet =
        new ProcessKubelet(
            cluster, directory.resolve("pods"), product.resolvePath("gtflow/bin/gtflow"));
    resources.addAll(List.of(kubelet, cluster));
    port = ClusterLayout.withFreePorts(2, 2).basePort();
    cluster.start(port + 3);
    for (String node : List.of("a1", "a2", "a3", "b1", "c1")) {
      cluster.addNode(node, node.substring(0, 1));
    }
    cluster.runCommand(
        "kubectl label namespace default pod-security.kubernetes.io/enforce=restricted");
  }

  @AfterEach
  void stopProcesses() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void countsEachRecordOnceThroughScalingEvictionAndUpgrade() throws Exception {
    installChart();
    checkZonesAndCertificate();
    Files.write(product.resolvePath("job.jar"), JobJars.buildJar(CountingJob.class).toArray());
    runClient("deploy job.jar --name count --partitions 12");
    Process sender =
        new ProcessBuilder(buildClientCommand("send count lines --producer test"))
            .redirectErrorStream(true)
            .redirectOutput(product.resolvePath("send.log").toFile())
            .start();
    resources.add(sender::destroyForcibly);
    input = sender.outputWriter();
    roundCount = 0;

    evictServer();
    scaleWorkers();
    upgradeImage();
    changeServers();
    restartServers();

    input.close();
    input = Writer.nullWriter();
    assertThat(sender.waitFor()).as(Files.readString(product.resolvePath("send.log"))).isZero();
    runClient("flush count");
    Map<String, Integer> counts = new HashMap<>();
    for (String line : runClient("read count counts").lines().toList()) {
      JsonNode record = new ObjectMapper().readTree(line);
      assertThat(record.path("count").asInt())
          .isEqualTo(counts.merge(record.path("key").asText(), 1, Integer::sum));
    }
    assertThat(counts).hasSize(KEY_COUNT);
    assertThat(counts.values()).containsOnly(roundCount);
  }

  /** Follows the steps that the chart prints. */
  private void installChart() throws Exception {
    String notes =
        cluster.runCommand(
            "helm install g ../gtflow/helm/gtflow --set image=gtflow:1,kafka=true,minZones=3,workers.replicas=2,port="
                + port);
    for (String line : notes.lines().map(String::strip).toList()) {
      if (line.startsWith("gtflow cluster init")) {
        product.runCommand(line.substring("gtflow ".length()).replace("'", ""));
      } else if (line.contains("create secret")) {
        cluster.runCommand(line.replace("credentials", "../credentials"));
      }
    }
    waitForPods(5);
  }

  private void checkZonesAndCertificate() throws Exception {
    List<String> zones = new ArrayList<>();
    for (String server : SERVERS) {
      JsonNode pod = cluster.getResource("pod " + server);
      zones.add(pod.at("/spec/nodeName").asText().substring(0, 1));
      for (String host :
          List.of("g.default.svc.cluster.local", server + ".g-servers.default.svc.cluster.local")) {
        cluster.runCommand(
            "curl --silent --show-error --fail --cacert ../credentials/cluster.crt --resolve %1$s:%2$d:%3$s https://%1$s:%2$d/health"
                .formatted(host, port + 1, kubelet.getAddress(pod)));
      }
    }
    assertThat(zones).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(fetchNodes().findValuesAsText("zone")).startsWith(zones.toArray(String[]::new));
    assertThat(fetchNodes().findValuesAsText("kafkaAddress"))
        .contains("g-server-0.g-servers.default.svc.cluster.local:" + (port + 2));
  }

  private void evictServer() throws Exception {
    waitUntil(() -> tryEviction("g-server-0").exitCode() == 0);
    assertThat(tryEviction("g-server-1").errors()).contains("disruption budget");
    waitForPods(5);
    assertThat(kubelet.readLog("g-server-0")).contains("has moved its tasks away and stops");
  }

  private void scaleWorkers() throws Exception {
    JsonNode restarted = cluster.getResource("pod g-worker-0");
    kubelet.killContainer(restarted);
    kubelet.changeAddress(restarted);
    kubelet.killContainer(cluster.getResource("pod g-worker-1"));
    cluster.runCommand("kubectl delete pod g-worker-1 --wait=false");
    upgradeChart("workers.replicas=3");
    waitForPods(6);
    assertThat(listNodeIds()).hasSize(6);
    waitUntil(() -> fetchStatus().path("jobs").findValuesAsText("node").contains("g-worker-2"));

    upgradeChart("workers.replicas=0");
    waitForPods(3);
    assertThat(kubelet.readLog("g-worker-2"))
        .contains("has moved its tasks away and stops")
        .doesNotContain("Exception in thread", "may remain a node");
    assertThat(listNodeIds()).isEqualTo(SERVERS);

    // The identifier of a removed worker can be used again. No HPA controller runs here.
    upgradeChart("workers.maxReplicas=4");
    cluster.runCommand("kubectl scale statefulset g-worker --replicas 2");
    waitForPods(5);
  }

  private void upgradeImage() throws Exception {
    assertThat(tryUpgrade("port=1024").errors()).contains("cannot change");
    assertThat(tryUpgrade("servers.replicas=2").errors()).contains("gtflow cluster remove");
    assertThat(tryUpgrade("image=gtflow:2").errors()).contains("set stopped=true");
    upgradeChart("stopped=true,image=gtflow:2");
    assertThat(tryUpgrade("stopped=false").errors()).contains("until all pods are gone");
    waitForPods(0);
    upgradeChart("stopped=false");
    waitForPods(4);
  }

  private void changeServers() throws Exception {
    upgradeChart("servers.replicas=4");
    waitForPods(5);
    assertThat(listNodeIds()).contains("g-server-3");
    waitForRepair();
    runClient("cluster remove g-server-3");
    upgradeChart("servers.replicas=3,allowServerRemoval=true");
    waitForPods(4);
    assertThat(listNodeIds()).doesNotContain("g-server-3");
    waitForRepair();

    cluster.runCommand("kubectl delete pvc/data-g-server-1 pod/g-server-1 --wait=false");
    waitForPods(4);
    waitForRepair();
  }

  /** A changed value restarts the servers one at a time, with a pause between them. */
  private void restartServers() throws Exception {
    upgradeChart("drainTimeoutSeconds=20");
    List<Instant> creationTimes = new ArrayList<>();
    for (String server : List.of("g-server-2", "g-server-1", "g-server-0")) {
      waitUntil(
          () -> {
            kubelet.synchronizePods();
            return cluster
                .tryCommand("kubectl get --output json pod " + server, "")
                .output()
                .contains("drain.timeout.ms=20000");
          });
      creationTimes.add(
          Instant.parse(
              cluster.getResource("pod " + server).at("/metadata/creationTimestamp").asText()));
    }
    waitForPods(4);
    for (int index = 1; index < creationTimes.size(); index++) {
      assertThat(Duration.between(creationTimes.get(index - 1), creationTimes.get(index)))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(30));
    }
  }

  private void waitForRepair() throws Exception {
    waitUntil(() -> fetchStatus().required("warnings").isEmpty());
  }

  private Result tryEviction(String podName) throws Exception {
    return cluster.tryCommand(
        "kubectl create --filename - --raw /api/v1/namespaces/default/pods/%s/eviction"
            .formatted(podName),
        """
        {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}
        """
            .formatted(podName));
  }

  private void upgradeChart(String values) throws Exception {
    Result result = tryUpgrade(values);
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private Result tryUpgrade(String values) throws Exception {
    return cluster.tryCommand(
        "helm upgrade g ../gtflow/helm/gtflow --reset-then-reuse-values --set " + values, "");
  }

  private void waitForPods(int podCount) throws Exception {
    waitUntil(() -> kubelet.synchronizePods().equals(new PodCounts(podCount, podCount)));
  }

  /** Sends one record of each key for each attempt. */
  private void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    do {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("nanoseconds since the timeout")
          .isNegative();
      for (int key = 0; key < KEY_COUNT; key++) {
        input.write(key + ",\n");
      }
      input.flush();
      roundCount++;
      Thread.sleep(200);
    } while (!condition.call());
  }

  private List<String> listNodeIds() throws Exception {
    return fetchNodes().findValuesAsText("id");
  }

  private JsonNode fetchNodes() throws Exception {
    return fetchStatus().path("nodes");
  }

  private JsonNode fetchStatus() throws Exception {
    return new ObjectMapper().readTree(runClient("status --json"));
  }

  private String runClient(String arguments) throws Exception {
    Result result = product.runProcess(buildClientCommand(arguments));
    assertThat(result.exitCode()).as("gtflow %s: %s", arguments, result.errors()).isZero();
    return result.output();
  }

  private List<String> buildClientCommand(String arguments) {
    List<String> command = new ArrayList<>(List.of("env"));
    command.add("GTFLOW_JAVA_OPTIONS=-Xmx256m " + kubelet.getResolverOption());
    command.add("GTFLOW_CONFIG=" + product.resolvePath("credentials/client.properties"));
    command.add("XDG_STATE_HOME=" + product.resolvePath("state"));
    command.add(product.resolvePath("gtflow/bin/gtflow").toString());
    command.addAll(List.of(arguments.split(" ", -1)));
    return command;
  }
}
