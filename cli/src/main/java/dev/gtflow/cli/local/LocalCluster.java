package dev.gtflow.cli.local;

import dev.gtflow.cli.setup.ClusterFiles;
import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.system.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A cluster of node processes on loopback. All its state is in one directory, so any later process
 * can open it. Nodes outlive the process that started them unless it calls {@link #stop}.
 */
public final class LocalCluster implements AutoCloseable {
  /** The property whose space-separated value is added to each node's JVM options. */
  public static final String JVM_OPTIONS = "jvm.options";

  /** The property whose options follow those of {@link #JVM_OPTIONS}, for workers only. */
  public static final String WORKER_JVM_OPTIONS = "worker.jvm.options";

  private static final String LAYOUT_FILE = "cluster.properties";
  private static final int CORES_PER_STARTING_WORKER = 6;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final Path runDirectory;
  private final ClusterLayout layout;
  private final String jvmOverrides;
  private final String workerJvmOverrides;
  private final List<LocalNode> nodes;

  private LocalCluster(
      Path directory, ClusterLayout layout, String jvmOverrides, String workerJvmOverrides)
      throws IOException {
    this.directory = directory.toRealPath();
    this.runDirectory = PrivateFiles.createDirectories(this.directory.resolve("run"));
    this.layout = layout;
    this.jvmOverrides = jvmOverrides;
    this.workerJvmOverrides = workerJvmOverrides;
    this.nodes = layout.createNodes(this.directory);
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(LAYOUT_FILE));
  }

  /**
   * Writes the configuration and credentials of a new cluster, and starts nothing.
   *
   * @param properties node configuration shared by all nodes, and optionally {@link #JVM_OPTIONS}
   */
  public static LocalCluster create(
      Path directory, ClusterLayout layout, Map<String, String> properties) throws IOException {
    if (exists(directory)) {
      throw new IOException(directory + " already holds a cluster");
    }
    OptionalInt usedPort = layout.findUsedPort();
    if (usedPort.isPresent()) {
      throw new IOException("port " + usedPort.getAsInt() + " is in use; choose another base port");
    }
    PrivateFiles.createDirectories(directory);
    LocalCluster cluster =
        new LocalCluster(
            directory,
            layout,
            properties.getOrDefault(JVM_OPTIONS, ""),
            properties.getOrDefault(WORKER_JVM_OPTIONS, ""));
    cluster.writeConfiguration(properties);
    return cluster;
  }

  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(directory + " holds no cluster: " + LAYOUT_FILE + " is missing");
    }
    ConfigFile file = ConfigFile.load(directory.resolve(LAYOUT_FILE));
    ClusterLayout layout =
        new ClusterLayout(
            file.getValue("nodes", Integer::valueOf),
            file.getValue("machines", Integer::valueOf),
            file.getValue("base.port", Integer::valueOf));
    return new LocalCluster(
        directory,
        layout,
        file.findValue(JVM_OPTIONS, text -> text).orElse(""),
        file.findValue(WORKER_JVM_OPTIONS, text -> text).orElse(""));
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public List<LocalNode> getNodes() {
    return nodes;
  }

  public LocalNode getNode(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(directory + " has no node " + id));
  }

  /** Returns the client configuration that holds the administration token. */
  public Path getClientConfigFile() {
    return directory.resolve(ClusterFiles.ADMIN_CLIENT_FILE);
  }

  public Optional<ProcessHandle> findProcess(LocalNode node) {
    return createLauncher(node).findProcess();
  }

  /** Starts every node that is not running, and waits until those are ready. */
  public void start() throws IOException, InterruptedException {
    startNodes(nodes);
  }

  /** Starts those of {@code selection} that are not running, and waits until they are ready. */
  public void startNodes(List<LocalNode> selection) throws IOException, InterruptedException {
    int batchSize = computeStartBatchSize(selection);
    for (int index = 0; index < selection.size(); index += batchSize) {
      startBatch(selection.subList(index, Math.min(selection.size(), index + batchSize)));
    }
  }

  /**
   * A starting JVM occupies about two cores, which a running cluster needs for its tasks. Servers
   * wait for each other, and so must start together.
   */
  private static int computeStartBatchSize(List<LocalNode> selection) {
    return selection.stream().anyMatch(node -> node.role() == NodeRole.SERVER)
        ? selection.size()
        : Math.max(2, Runtime.getRuntime().availableProcessors() / CORES_PER_STARTING_WORKER);
  }

  private void startBatch(List<LocalNode> batch) throws IOException, InterruptedException {
    Map<LocalNode, Process> processes = launchMissingNodes(batch);
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (Map.Entry<LocalNode, Process> entry : processes.entrySet()) {
      createLauncher(entry.getKey()).waitUntilReady(entry.getValue(), deadlineNanos);
    }
  }

  /** Starts a node that is not running, without waiting for it. */
  public Process launchNode(LocalNode node) throws IOException {
    if (findProcess(node).isPresent()) {
      throw new IllegalStateException(node.id() + " is already running");
    }
    String overrides =
        node.role() == NodeRole.WORKER ? jvmOverrides + " " + workerJvmOverrides : jvmOverrides;
    List<String> options =
        JvmOptions.selectOptions(
            node.role(),
            nodes.size(),
            overrides.isBlank() ? List.of() : List.of(overrides.strip().split("\\s+", -1)));
    return createLauncher(node)
        .launchProcess(directory.resolve(ClusterFiles.NODE_CONFIG_FILE), options);
  }

  /** Sends SIGKILL and waits until the process has exited. */
  public void killNode(LocalNode node) throws IOException {
    killNodes(List.of(node));
  }

  /** Sends SIGKILL to all of {@code selection} at once, and waits until they have exited. */
  public void killNodes(List<LocalNode> selection) throws IOException {
    endProcesses(selection, ProcessHandle::destroyForcibly);
  }

  /** Sends SIGTERM to all of {@code selection}, and waits until they have drained and exited. */
  public void terminateNodes(List<LocalNode> selection) throws IOException {
    endProcesses(selection, ProcessHandle::destroy);
  }

  private void endProcesses(List<LocalNode> selection, Consumer<ProcessHandle> signalSender)
      throws IOException {
    findProcesses(selection).values().forEach(signalSender);
    waitForNodes(selection, node -> findProcess(node).isEmpty());
  }

  private Map<LocalNode, ProcessHandle> findProcesses(List<LocalNode> selection) {
    Map<LocalNode, ProcessHandle> processes = new LinkedHashMap<>();
    selection.forEach(node -> findProcess(node).ifPresent(process -> processes.put(node, process)));
    return processes;
  }

  private static void waitForNodes(Collection<LocalNode> selection, Predicate<LocalNode> hasExited)
      throws IOException {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (LocalNode node : selection) {
        if (!NodeLauncher.waitUntil(() -> hasExited.test(node), deadlineNanos)) {
          throw new IOException(
              node.id() + " still runs " + STOP_TIMEOUT.toSeconds() + " s after the signal");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for nodes to exit", e);
    }
  }

  public void pauseNode(LocalNode node) throws IOException, InterruptedException {
    sendSignal(node, "STOP");
  }

  public void resumeNode(LocalNode node) throws IOException, InterruptedException {
    sendSignal(node, "CONT");
  }

  /**
   * Stops every node. Everything acknowledged is already on disk and no node remains to take over
   * tasks, so SIGKILL loses nothing; it also ends paused nodes. When it returns, the nodes' ports
   * and directories are free.
   */
  public void stop() throws IOException {
    Map<LocalNode, ProcessHandle> processes = findProcesses(nodes);
    processes.values().forEach(ProcessHandle::destroyForcibly);
    waitForNodes(
        processes.keySet(),
        node -> NodeLauncher.hasReleasedResources(Objects.requireNonNull(processes.get(node))));
  }

  @Override
  public void close() throws IOException {
    stop();
  }

  /** Holds a file lock, since a second launch of a node would overwrite its pid file. */
  private synchronized Map<LocalNode, Process> launchMissingNodes(List<LocalNode> selection)
      throws IOException {
    Map<LocalNode, Process> processes = new LinkedHashMap<>();
    try (FileChannel lockFile = PrivateFiles.openFile(runDirectory.resolve("lock"))) {
      lockFile.lock();
      for (LocalNode node : selection) {
        if (findProcess(node).isEmpty()) {
          processes.put(node, launchNode(node));
        }
      }
    }
    return processes;
  }

  private NodeLauncher createLauncher(LocalNode node) {
    return new NodeLauncher(node, runDirectory);
  }

  private void sendSignal(LocalNode node, String signal) throws IOException, InterruptedException {
    long pid =
        findProcess(node).orElseThrow(() -> new IOException(node.id() + " is not running")).pid();
    String command = "kill -" + signal + " " + pid;
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("\"" + command + "\" failed for " + node.id());
    }
  }

  private void writeConfiguration(Map<String, String> properties) throws IOException {
    List<ServerAddress> servers =
        nodes.stream()
            .filter(node -> node.role() == NodeRole.SERVER)
            .map(node -> new ServerAddress(node.id(), node.getAddress()))
            .toList();
    Map<String, String> nodeProperties = new TreeMap<>(properties);
    nodeProperties.remove(JVM_OPTIONS);
    nodeProperties.remove(WORKER_JVM_OPTIONS);
    ClusterFiles.generate(directory, servers, nodeProperties);
    ConfigFile.write(
        directory.resolve(LAYOUT_FILE),
        "The layout of this local cluster. Only the JVM options may be changed.",
        Map.of(
            "nodes",
            Integer.toString(layout.nodeCount()),
            "machines",
            Integer.toString(layout.machineCount()),
            "base.port",
            Integer.toString(layout.basePort()),
            JVM_OPTIONS,
            jvmOverrides,
            WORKER_JVM_OPTIONS,
            workerJvmOverrides));
  }
}
