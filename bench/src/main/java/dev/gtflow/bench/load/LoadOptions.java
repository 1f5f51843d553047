package dev.gtflow.bench.load;

import dev.gtflow.bench.check.JobSettings;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A workload and how this process sends it. */
public final class LoadOptions {
  @Mixin public WorkloadOptions workload = new WorkloadOptions();

  @Option(names = "--archive", description = "Set the job's archive=true, and check that sink too.")
  public boolean hasArchive;

  @Option(names = "--format", description = "csv, or json with a random member order in each line.")
  public LineSyntax syntax = LineSyntax.CSV;

  @Option(names = "--producers", description = "Telemetry producers of each gateway.")
  public int producersPerGateway = 1;

  @Option(names = "--separate-clients", description = "Give each producer its own connections.")
  public boolean hasSeparateClients;

  @Option(
      names = "--kafka",
      description = "Send telemetry with Kafka's client; needs kafka.enabled.")
  public boolean usesKafka;

  @Option(names = "--kafka-set", description = "A setting of that client, as KEY=VALUE.")
  public Map<String, String> kafkaSettings = new HashMap<>();

  @Option(names = "--processes", description = "Processes that share the gateways.")
  public int processCount = 1;

  @Option(names = "--process-index", description = "Which of those processes this is, from 0.")
  public int processIndex;

  @Option(names = "--start-time", description = "Unix time in seconds at which the load starts.")
  public long startUnixSeconds;

  @Option(
      names = "--retention",
      description = "Seconds for which sinks keep records; 0 is forever.")
  public int retentionSeconds;

  public JobSettings getJobSettings() {
    return new JobSettings(workload, syntax);
  }

  /** Returns the retention by sink name. */
  public Map<String, Long> getRetentionMillis() {
    Map<String, Long> retention = new HashMap<>();
    if (retentionSeconds > 0) {
      long millis = TimeUnit.SECONDS.toMillis(retentionSeconds);
      getJobSettings().listSinks().forEach(sink -> retention.put(sink.getName(), millis));
      if (hasArchive) {
        retention.put("archive", millis);
      }
    }
    return retention;
  }

  /** Returns the parameters with which the fleet job must be deployed for this load. */
  public Map<String, String> getJobParameters() {
    Map<String, String> parameters = new HashMap<>();
    parameters.put("windowMs", Integer.toString(workload.windowMillis));
    parameters.put("archive", Boolean.toString(hasArchive));
    if (syntax == LineSyntax.JSON) {
      parameters.put("format", "json");
    }
    if (workload.dedupMillis > 0) {
      parameters.put("dedupMs", Integer.toString(workload.dedupMillis));
    }
    if (workload.retireMillis > 0) {
      parameters.put("retireMs", Integer.toString(workload.retireMillis));
    }
    return parameters;
  }

  /** Returns the events that this process sends during the fill. */
  public long countOwnFillEvents() throws IOException {
    return listOwnGateways().stream().mapToLong(workload::countFillEvents).sum();
  }

  /** Validates the options, and returns the indexes of the gateways that this process runs. */
  public List<Integer> listOwnGateways() throws IOException {
    int gatewayCount = workload.countGateways();
    if (processIndex < 0 || processIndex >= processCount || processCount > gatewayCount) {
      throw new IllegalArgumentException(
          "expected 0 <= --process-index (%d) < --processes (%d) <= gateways (%d)"
              .formatted(processIndex, processCount, gatewayCount));
    }
    if (syntax == LineSyntax.JSON && workload.inputDirectory != null) {
      throw new IllegalArgumentException("--format json cannot be combined with --input");
    }
    if (producersPerGateway < 1) {
      throw new IllegalArgumentException(
          "--producers must be positive, got " + producersPerGateway);
    }
    return IntStream.iterate(
            processIndex, index -> index < gatewayCount, index -> index + processCount)
        .boxed()
        .toList();
  }
}
