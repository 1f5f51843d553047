package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.Bottleneck;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.server.http.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the cluster's status as tables or JSON. */
@Command(
    name = "status",
    description = "Prints the nodes, jobs and tasks, their lag, and any bottleneck or stall.")
final class StatusCommand implements Callable<Integer> {
  private static final long MIN_SHOWN_STATE_BYTES = 1 << 20;
  private static final int MIN_SHOWN_PERMILLE = 100;
  private static final int MAX_FAILOVER_COUNT = 5;
  private static final Duration MAX_FAILOVER_AGE = Duration.ofMinutes(10);

  @Spec private CommandSpec command;
  @Mixin private ClientOptions client;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    ClusterStatus status = client.callAdmin(AdminClient::getStatus);
    PrintWriter output = command.commandLine().getOut();
    if (isJson) {
      output.println(Json.encode(status).decodeUtf8());
    } else {
      printNodes(status, output);
      printFailovers(status, output);
      status.jobs().forEach(job -> printJob(job, status.timeMillis(), output));
    }
    return 0;
  }

  private static void printNodes(ClusterStatus status, PrintWriter output) {
    output.printf(
        "Nodes up: %d of %d. Machines that may fail now: %d of %d by design.%n",
        status.nodes().stream()
            .filter(node -> List.of("up", "draining").contains(node.state()))
            .count(),
        status.nodes().size(),
        Math.max(0, status.tolerance().present()),
        status.tolerance().configured());
    status.warnings().forEach(warning -> output.println("Warning: " + warning));
    output.println();
    boolean hasKafka = status.nodes().stream().anyMatch(node -> !node.kafkaAddress().isEmpty());
    TextTable table =
        new TextTable(
            "NODE",
            "MACHINE",
            "ROLE",
            "STATE",
            "PID",
            "HISTORY",
            "DISK FREE",
            "HTTP",
            hasKafka ? "KAFKA" : "");
    for (ClusterStatus.NodeSummary node : status.nodes()) {
      boolean hasDisk = node.disk().totalBytes() > 0;
      table.addRow(
          node.id(),
          node.machine() + (node.zone().isEmpty() ? "" : " in " + node.zone()),
          node.role() + (node.controller() ? ", controller" : ""),
          node.state(),
          node.pid(),
          hasDisk ? DiskUsage.formatBytes(node.disk().historyBytes()) : "",
          hasDisk ? DiskUsage.formatBytes(node.disk().freeBytes()) : "",
          node.httpUrl(),
          node.kafkaAddress());
    }
    table.printRows(output);
  }

  private static void printFailovers(ClusterStatus status, PrintWriter output) {
    List<ClusterStatus.FailoverSummary> failovers = status.failovers();
    for (ClusterStatus.FailoverSummary failover :
        failovers.subList(Math.max(0, failovers.size() - MAX_FAILOVER_COUNT), failovers.size())) {
      Duration age = Duration.ofMillis(Math.max(0, status.timeMillis() - failover.timeMillis()));
      if (age.compareTo(MAX_FAILOVER_AGE) <= 0) {
        output.printf(
            "Failover %d s ago: %d tasks left %s: %s%n",
            age.toSeconds(), failover.taskCount(), failover.node(), failover.cause());
      }
    }
  }

  private static void printJob(JobSummary job, long timeMillis, PrintWriter output) {
    output.printf("%nJob %s: %s%n", job.name(), job.state());
    if (job.latencyTargetMillis() != Latencies.NONE) {
      output.println("Latency target: " + job.latencyTargetMillis() + " ms");
    }
    printPartitioning(job.partitioning(), timeMillis, output);
    job.warnings().forEach(warning -> output.println("Warning: " + warning));
    job.recordCounts().forEach(output::println);
    job.eventTimeProgress()
        .forEach(progress -> output.println(TextTable.sanitizeText(progress.toString())));
    job.consumers().forEach(consumer -> output.println(consumer.describeHold()));
    job.laggingProducers()
        .forEach(producer -> output.println(TextTable.sanitizeText(producer.describeLag())));
    job.readerGroups()
        .forEach(group -> output.println(TextTable.sanitizeText(group.describeLag())));
    if (job.bottleneck() != null) {
      Bottleneck bottleneck = job.bottleneck();
      output.printf(
          "Bottleneck: stage \"%s\" (%s). %s.%n  %s.%n",
          bottleneck.stage(),
          bottleneck.cause(),
          TextTable.sanitizeText(bottleneck.description()),
          bottleneck.remedy());
    }
    if (job.stallCause() != null) {
      output.println("Stalled by " + TextTable.sanitizeText(job.stallCause()));
    }
    TextTable table =
        new TextTable(
            "TASK", "NODE", "EPOCH", "STATE", "RECORDS", "BACKLOG", "LAG", "TIME", "STALL");
    for (TaskSummary task : job.tasks()) {
      table.addRow(
          task.name(),
          task.node(),
          task.epoch(),
          task.state(),
          task.processedRecordCount(),
          (task.queuedInputBytes() + task.retainedOutputBytes()) / 1024 + " KiB",
          task.lagMillis() + " ms",
          describeTime(task.time()),
          Objects.toString(task.stallCause(), ""));
    }
    table.printRows(output);
    if (job.keyedState().stream().anyMatch(state -> state.storedBytes() >= MIN_SHOWN_STATE_BYTES)) {
      printKeyedState(job.keyedState(), output);
    }
  }

  /** Lists the largest shares, as in {@code compute 71%, idle 24%}. */
  private static String describeTime(TimeShares time) {
    return Stream.of(Activity.values())
        .filter(activity -> time.getPermille(activity) >= MIN_SHOWN_PERMILLE)
        .sorted(Comparator.comparingInt(time::getPermille).reversed())
        .map(
            activity ->
                "%s %d%%"
                    .formatted(
                        activity.name().toLowerCase(Locale.ROOT),
                        (time.getPermille(activity) + 5) / 10))
        .collect(Collectors.joining(", "));
  }

  private static void printPartitioning(
      Partitioning partitioning, long timeMillis, PrintWriter output) {
    if (!partitioning.automatic()) {
      return;
    }
    output.println(
        "Partitions: auto, at least "
            + partitioning.leastCounts().values().stream()
                .distinct()
                .sorted()
                .map(String::valueOf)
                .collect(Collectors.joining(" or ")));
    for (Partitioning.Change change : partitioning.recentChanges()) {
      output.printf(
          "  %d s ago: %s%n",
          Math.max(0, timeMillis - change.timeMillis()) / 1000,
          TextTable.sanitizeText(change.description()));
    }
    partitioning
        .obstacles()
        .forEach(obstacle -> output.println("  Unchanged: " + TextTable.sanitizeText(obstacle)));
  }

  private static void printKeyedState(List<StageState> states, PrintWriter output) {
    TextTable table = new TextTable("STAGE", "STORED", "CACHE", "HITS", "READ", "MERGE DEBT");
    for (StageState state : states) {
      table.addRow(
          state.stage(),
          (state.storedBytes() >> 20) + " MiB",
          (state.memoryBytes() >> 20) + " MiB",
          String.format(Locale.ROOT, "%.1f%%", 100 * state.computeHitRate()),
          state.readCount() == 0
              ? ""
              : String.format(Locale.ROOT, "%.2f ms", state.readNanos() / 1e6 / state.readCount()),
          (state.debtBytes() >> 20) + " MiB");
    }
    output.println();
    table.printRows(output);
  }
}
