package dev.gtflow.bench;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.table.TimeTableCommand;
import dev.gtflow.cli.LatencyOption;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Latencies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Provides a cluster and a deployed job to a {@link Benchmark}. */
@Command(
    name = "bench",
    description = "Measures the fleet job under open-loop load, and checks every output record.",
    subcommands = {RecordCommand.class, TimeTableCommand.class})
final class BenchCommand implements Callable<Integer> {
  private static final int MAX_DEFAULT_MACHINE_COUNT = 9;

  /** The share of a machine's memory that {@code gtflow node} gives to the heap. */
  private static final int HEAP_PERCENT = 60;

  // On four cores, it selects the parallel collector for these heaps.
  private static final int MIN_PARALLEL_HEAP_MIB = 512;
  private static final int MAX_PARALLEL_HEAP_MIB = 1280;
  private static final String PARALLEL_OPTIONS =
      " -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:-UseGCOverheadLimit";

  @Spec private CommandSpec spec;

  @Option(names = "--preset", description = "A large-state case: ${COMPLETION-CANDIDATES}.")
  private @Nullable Preset preset;

  @Option(names = "--param", paramLabel = "KEY=VALUE", description = "A further job parameter.")
  private Map<String, String> additionalParameters = new TreeMap<>();

  @Option(names = "--nodes", description = "Node processes of the temporary cluster.")
  private int nodeCount = 3;

  @Option(names = "--machines", description = "Machine labels; by default one per node, up to 9.")
  private @Nullable Integer machineCount;

  @Option(names = "--base-port", description = "The first port; by default a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A node setting, jvm.options or worker.jvm.options.")
  private Map<String, String> nodeProperties = new TreeMap<>();

  @Option(names = "--work-dir", description = "Where to create the cluster's directory.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--config", description = "Use the cluster of this client configuration instead.")
  private @Nullable Path clientConfigFile;

  @Option(names = "--name", description = "The job's name.")
  private String jobName = "fleet";

  @Option(names = "--no-deploy", description = "Use a deployed job that has had no other input.")
  private boolean isDeployed;

  @Option(names = "--jar", description = "The implementation of the fleet job.")
  private Path jar = BenchMain.resolveFleetJar(System.getProperty("gtflow.home", "."));

  @Option(names = "--partitions", description = "Fixed partitions of every stage.")
  private @Nullable Integer partitionCount;

  @Option(names = "--auto-partitions", description = "Only start from --partitions.")
  private boolean hasAutomaticPartitions;

  @Option(names = "--stage-partitions", paramLabel = "STAGE=N", description = "Those of one stage.")
  private Map<String, Integer> stagePartitionCounts = new TreeMap<>();

  @Option(names = "--no-fusion", description = "Run each stage as tasks of its own.")
  private boolean isFusionDisabled;

  @Option(names = "--shuffle", description = "Connect every parse task to every join task.")
  private boolean isShuffled;

  @Mixin private LatencyOption latency;
  @Mixin private Benchmark benchmark;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    applyPreset();
    if (isDeployed && latency.findMillis().isPresent()) {
      throw new ParameterException(
          spec.commandLine(), "with --no-deploy, give --latency to deploy or job upgrade");
    }
    benchmark.checkOptions(clientConfigFile == null);
    if (clientConfigFile != null) {
      return runBenchmark(clientConfigFile, null) ? 0 : 1;
    }
    if (benchmark.getMemoryLimitMib() > 0) {
      int heapMib = benchmark.getMemoryLimitMib() * HEAP_PERCENT / 100;
      boolean isParallel =
          heapMib >= MIN_PARALLEL_HEAP_MIB
              && heapMib <= MAX_PARALLEL_HEAP_MIB
              && !nodeProperties
                  .getOrDefault(LocalCluster.JVM_OPTIONS, "")
                  .matches(".*-XX:\\+Use\\w+GC.*");
      String heap = "-Xms192m -Xmn128m -Xmx" + heapMib + "m" + (isParallel ? PARALLEL_OPTIONS : "");
      nodeProperties.merge(LocalCluster.JVM_OPTIONS, heap, (given, unused) -> heap + " " + given);
    }
    try (TemporaryCluster temporary =
        new TemporaryCluster(workDirectory, createLayout(), nodeProperties)) {
      LocalCluster cluster = temporary.getCluster();
      long startNanos = System.nanoTime();
      cluster.start();
      printElapsedTime("Started " + nodeCount + " nodes", startNanos);
      System.err.println("Client configuration: " + cluster.getClientConfigFile());
      if (!runBenchmark(cluster.getClientConfigFile(), cluster)) {
        return 1;
      }
      temporary.markSucceeded();
      return 0;
    }
  }

  private void applyPreset() {
    if (preset != null) {
      preset
          .getOptionValues()
          .forEach(
              (name, value) -> {
                if (!spec.commandLine().getParseResult().hasMatchedOption(name)) {
                  spec.findOption(name).setValue(value);
                }
              });
    }
  }

  private ClusterLayout createLayout() {
    int machines =
        machineCount == null ? Math.min(nodeCount, MAX_DEFAULT_MACHINE_COUNT) : machineCount;
    return basePort == null
        ? ClusterLayout.withFreePorts(nodeCount, machines)
        : new ClusterLayout(nodeCount, machines, basePort);
  }

  private boolean runBenchmark(Path configFile, @Nullable LocalCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    try (JobHandle job = new JobHandle(configFile, jobName)) {
      if (!isDeployed) {
        long startNanos = System.nanoTime();
        Map<String, String> parameters = new TreeMap<>(benchmark.getJobParameters());
        if (isShuffled) {
          parameters.put("shuffle", "true");
        }
        parameters.putAll(additionalParameters);
        job.deployJar(
            jar,
            new DeployOptions(
                parameters,
                Optional.ofNullable(partitionCount),
                stagePartitionCounts,
                !isFusionDisabled,
                benchmark.getRetentionMillis(),
                latency.findMillis().orElse(Latencies.NONE),
                hasAutomaticPartitions || partitionCount == null));
        printElapsedTime("Deployed " + jobName, startNanos);
      }
      return benchmark.runLoad(job, cluster);
    }
  }

  private static void printElapsedTime(String action, long startNanos) {
    System.err.printf("%s in %.1f s%n", action, (double) (System.nanoTime() - startNanos) / 1e9);
  }
}
