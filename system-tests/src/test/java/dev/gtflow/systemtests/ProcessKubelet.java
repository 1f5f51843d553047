package dev.gtflow.systemtests;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Runs pods as plain processes, in place of the kubelets and the cluster's DNS. Each pod gets a new
 * loopback address. Its arguments and environment are those of its specification, except for the
 * paths of volumes, the listening interface, and JVM options for the limits and the host names.
 */
final class ProcessKubelet implements AutoCloseable {
  private final KubernetesControlPlane cluster;
  private final Path directory;
  private final Path entryPoint;
  private final Map<String, Process> processesByUid = new HashMap<>();
  private final Map<String, String> addressesByUid = new HashMap<>();
  private final Set<String> readyUids = new HashSet<>();

  ProcessKubelet(KubernetesControlPlane cluster, Path directory, Path entryPoint)
      throws IOException {
    this.cluster = cluster;
    this.directory = Files.createDirectories(directory);
    this.entryPoint = entryPoint;
  }

  /** Returns the option with which a JVM resolves the names of pods. */
  String getResolverOption() {
    return "-Djdk.net.hosts.file=" + directory.resolve("hosts");
  }

  /**
   * Starts, probes and terminates pods once. Returns the number of pods that exist, and of ready
   * ones.
   */
  PodCounts synchronizePods() throws Exception {
    JsonNode pods = cluster.getResource("pods").path("items");
    StringBuilder hosts = new StringBuilder();
    int readyCount = 0;
    for (JsonNode pod : pods) {
      if (!pod.path("spec").has("nodeName")) {
        continue;
      }
      boolean isReady = synchronizePod(pod);
      readyCount += isReady ? 1 : 0;
      String subdomain = pod.at("/spec/subdomain").asText();
      JsonNode service =
          cluster
              .getResource("services --field-selector metadata.name=" + subdomain)
              .at("/items/0/spec");
      if (service.path("clusterIP").asText().equals("None")
          && (isReady || service.path("publishNotReadyAddresses").asBoolean())) {
        hosts.append(
            "%s %s.%s.default.svc.cluster.local\n"
                .formatted(getAddress(pod), pod.at("/spec/hostname").asText(), subdomain));
      }
    }
    Files.move(
        Files.writeString(directory.resolve("hosts.new"), hosts),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
    return new PodCounts(pods.size(), readyCount);
  }

  record PodCounts(int podCount, int readyCount) {}

  /** Sends SIGKILL. The next synchronization restarts the container, unless the pod is deleted. */
  void killContainer(JsonNode pod) {
    requireNonNull(processesByUid.remove(getUid(pod))).destroyForcibly().onExit().join();
  }

  /** Gives a pod's next container another address, as a restart of its Kubernetes node does. */
  void changeAddress(JsonNode pod) {
    addressesByUid.put(getUid(pod), getAddress(pod).replace("127.77.", "127.78."));
  }

  String getAddress(JsonNode pod) {
    addressesByUid.putIfAbsent(getUid(pod), "127.77.0." + (addressesByUid.size() + 1));
    return requireNonNull(addressesByUid.get(getUid(pod)));
  }

  String readLog(String podName) throws IOException {
    return Files.readString(directory.resolve(podName + ".log"));
  }

  @Override
  public void close() {
    processesByUid.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private boolean synchronizePod(JsonNode pod) throws Exception {
    String name = pod.at("/metadata/name").asText();
    Process process = processesByUid.get(getUid(pod));
    if (pod.path("metadata").has("deletionTimestamp")) {
      if (process != null && process.isAlive()) {
        process.destroy();
      } else {
        cluster.tryCommand("kubectl delete pod --force --wait=false " + name, "");
      }
      return false;
    }
    if (process == null) {
      processesByUid.put(getUid(pod), startContainer(pod));
    } else if (!process.isAlive()) {
      throw new AssertionError("pod " + name + " has exited:\n" + readLog(name));
    }
    boolean isReady = probeReadiness(pod.at("/spec/containers/0"), getAddress(pod));
    if (isReady ? readyUids.add(getUid(pod)) : readyUids.remove(getUid(pod))) {
      cluster.runCommand(
          """
        kubectl patch pod %s --subresource status --patch
        {"status":{"phase":"Running","conditions":[{"type":"Ready","status":"%s","lastTransitionTime":"%s"}]}}
        """
              .formatted(name, isReady ? "True" : "False", Instant.now()));
    }
    return isReady;
  }

  private boolean probeReadiness(JsonNode container, String address) throws Exception {
    JsonNode probe = container.at("/readinessProbe/httpGet");
    int port = 0;
    for (JsonNode candidate : container.path("ports")) {
      if (candidate.path("name").equals(probe.path("port"))) {
        port = candidate.path("containerPort").asInt();
      }
    }
    String scheme = probe.path("scheme").asText().toLowerCase(Locale.ROOT);
    String url = "%s://%s:%d%s".formatted(scheme, address, port, probe.path("path").asText());
    // A kubelet does not verify the certificate either.
    return cluster.tryCommand("curl --fail --insecure --max-time 3 " + url, "").exitCode() == 0;
  }

  private Process startContainer(JsonNode pod) throws Exception {
    JsonNode container = pod.at("/spec/containers/0");
    Map<String, String> replacements = new HashMap<>(Map.of("0.0.0.0", getAddress(pod)));
    for (JsonNode mount : container.path("volumeMounts")) {
      replacements.put(
          mount.path("mountPath").asText() + "/", mountVolume(pod, mount.path("name")) + "/");
    }
    ProcessBuilder builder = new ProcessBuilder().directory(directory.toFile());
    Map<String, String> environment = builder.environment();
    for (JsonNode variable : container.path("env")) {
      String value =
          variable.has("valueFrom")
              ? readField(pod, variable.at("/valueFrom/fieldRef/fieldPath").asText())
              : replaceFirstMatch(variable.path("value").asText(), replacements);
      environment.put(variable.path("name").asText(), value);
    }
    List<String> command = new ArrayList<>(List.of(entryPoint.toString()));
    for (JsonNode argument : container.path("args")) {
      String text = replaceFirstMatch(argument.asText(), replacements);
      for (JsonNode variable : container.path("env")) {
        String name = variable.path("name").asText();
        text = text.replace("$(" + name + ")", requireNonNull(environment.get(name)));
      }
      command.add(text);
    }
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.merge("GTFLOW_JAVA_OPTIONS", " -Xmx512m " + getResolverOption(), String::concat);
    Path log = directory.resolve(pod.at("/metadata/name").asText() + ".log");
    return builder
        .command(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  private Path mountVolume(JsonNode pod, JsonNode name) throws Exception {
    for (JsonNode volume : pod.at("/spec/volumes")) {
      if (!volume.path("name").equals(name)) {
        continue;
      }
      JsonNode claimName = volume.at("/persistentVolumeClaim/claimName");
      String ownerUid =
          getUid(
              claimName.isMissingNode() ? pod : cluster.getResource("pvc " + claimName.asText()));
      Path path = Files.createDirectories(directory.resolve(ownerUid).resolve(name.asText()));
      if (volume.has("secret")) {
        JsonNode secret = cluster.getResource("secret " + volume.at("/secret/secretName").asText());
        for (Map.Entry<String, JsonNode> file : secret.path("data").properties()) {
          Files.write(path.resolve(file.getKey()), file.getValue().binaryValue());
        }
      }
      return path;
    }
    throw new AssertionError("the pod has no volume " + name);
  }

  private String readField(JsonNode pod, String fieldPath) {
    if (fieldPath.equals("status.podIP")) {
      return getAddress(pod);
    }
    return fieldPath.startsWith("metadata.labels['")
        ? pod.at("/metadata/labels").path(fieldPath.split("'", -1)[1]).asText()
        : pod.at("/" + fieldPath.replace('.', '/')).asText();
  }

  /** A replacement may contain another key, such as /tmp/, so only one is applied. */
  private static String replaceFirstMatch(String text, Map<String, String> replacements) {
    return replacements.entrySet().stream()
        .filter(entry -> text.contains(entry.getKey()))
        .findFirst()
        .map(entry -> text.replace(entry.getKey(), entry.getValue()))
        .orElse(text);
  }

  private static String getUid(JsonNode resource) {
    return resource.at("/metadata/uid").asText();
  }
}
