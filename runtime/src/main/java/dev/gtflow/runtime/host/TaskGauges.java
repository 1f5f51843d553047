package dev.gtflow.runtime.host;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.runtime.monitor.TaskBottleneck;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.monitor.TimeAccount;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The gauges that one epoch of a task exports. Main loop only. */
final class TaskGauges {
  private final Metrics metrics;
  private final String[] taskLabels;
  private final List<Cancellable> registrations = new ArrayList<>();

  TaskGauges(Metrics metrics, TaskSpec spec) {
    this.metrics = metrics;
    taskLabels = spec.getMetricLabels();
  }

  void addStatusGauges(Supplier<TaskStatus> status, TimeAccount time) {
    registrations.add(metrics.addCollector(() -> createTimeSamples(status.get(), time)));
    registrations.add(
        metrics.addCollector(
            () -> status.get().laggingProducers().stream().map(this::createLagSample).toList()));
    registrations.add(
        metrics.addCollector(
            () -> status.get().stageStates().stream().map(this::createSizeSample).toList()));
    // A registered counter would outlive the task, and splits use ever new partitions.
    registrations.add(
        metrics.addCollector(
            () ->
                List.of(
                    new Metrics.Sample(
                        "gtflow_task_records_total",
                        "Input records processed.",
                        /* isCounter= */ true,
                        List.of(taskLabels),
                        status.get().processedRecordCount()))));
    addTaskGauge(
        "queued_input_bytes",
        "Input that waits for processing.",
        () -> status.get().queuedInputBytes());
    addTaskGauge(
        "retained_output_bytes",
        "Unacknowledged output.",
        () -> status.get().retainedOutputBytes());
    addTaskGauge(
        "commit_lag_seconds",
        "Age of the oldest uncommitted change.",
        () -> status.get().lagMillis() / 1e3);
    addTaskGauge(
        "stalled",
        "1 while status names a stall cause.",
        () -> status.get().stallCause().isPresent() ? 1 : 0);
  }

  /** Exports the size of each list state, such as the events that wait in a join. */
  void addListGauges(KeyedStore store) {
    for (String stateName : store.getListSizes().keySet()) {

      registrations.add(
          metrics.gauge(
              "gtflow_list_state_elements",
              "Elements of a list state, over all keys.",
              () -> store.getListSizes().getOrDefault(stateName, 0L),
              appendLabels("state", stateName)));
    }
  }

  void addStateGauges(KeyedStore store) {
    StateMeter meter = store.getLog().getMeter();
    addTaskGauge("state_memory_bytes", "Keyed state in memory.", store::getReportedBytes);
    addTaskGauge(
        "state_run_bytes", "One copy of the runs.", () -> meter.getStatistics().runBytes());
    addTaskGauge(
        "state_compaction_debt_bytes",
        "Runs that are overdue for a merge.",
        () -> meter.getStatistics().debtBytes());
    addTaskGauge("state_key_accesses", "Uses of keys.", meter::getAccessCount);
    addTaskGauge("state_key_misses", "Keys that were looked up in the runs.", meter::getMissCount);
    addTaskGauge("state_reads", "Waits for stored state.", () -> meter.getStatistics().waitCount());
    addTaskGauge(
        "state_read_seconds",
        "Total time of the waits for stored state.",
        () -> meter.getStatistics().waitNanos() / 1e9);
  }

  void addRecordCountGauges(Supplier<List<RecordCount>> counts) {
    List<RecordCount> initialCounts = counts.get();
    for (RecordCount count : initialCounts) {
      int index = initialCounts.indexOf(count);
      registrations.add(
          metrics.gauge(
              "gtflow_stage_records",
              "Records that a stage has dropped, found late, or holds.",
              () -> counts.get().get(index).count(),
              appendLabels("stage", count.stage(), "kind", count.kind())));
    }
  }

  void removeGauges() {
    registrations.forEach(Cancellable::cancel);
    // They refer to the task's state and operators, which a heap recovery must free.
    registrations.clear();
  }

  private String[] appendLabels(String... labels) {
    return Stream.concat(Stream.of(taskLabels), Stream.of(labels)).toArray(String[]::new);
  }

  private void addTaskGauge(String name, String help, DoubleSupplier source) {
    registrations.add(metrics.gauge("gtflow_task_" + name, help, source, taskLabels));
  }

  private List<Metrics.Sample> createTimeSamples(TaskStatus status, TimeAccount time) {
    List<Metrics.Sample> samples = new ArrayList<>();
    for (Activity activity : Activity.values()) {
      samples.add(
          new Metrics.Sample(
              "gtflow_task_seconds_total",
              "Time of a task, by what it did or waited for.",
              /* isCounter= */ true,
              List.of(appendLabels("activity", activity.name().toLowerCase(Locale.ROOT))),
              time.getTotalSeconds(activity)));
    }
    for (StageLoad load : status.stageLoads()) {
      samples.add(
          createGaugeSample(
              "gtflow_stage_records_per_second",
              "Recent input of a stage.",
              load.recordsPerSecond(),
              "stage",
              load.stage()));
      samples.add(
          createGaugeSample(
              "gtflow_stage_lag_seconds",
              "Longest wait of a record before or inside a stage.",
              status.computeStageLagMillis(load) / 1e3,
              "stage",
              load.stage()));
    }
    TaskBottleneck.findBottleneck(status)
        .map(
            limit ->
                createGaugeSample(
                    "gtflow_task_bottleneck",
                    "1 while this stage and cause limit the task.",
                    1,
                    "stage",
                    limit.stage(),
                    "cause",
                    limit.cause().getLabel()))
        .ifPresent(samples::add);
    return samples;
  }

  private Metrics.Sample createGaugeSample(
      String name, String help, double value, String... labels) {
    return new Metrics.Sample(
        name, help, /* isCounter= */ false, List.of(appendLabels(labels)), value);
  }

  private Metrics.Sample createSizeSample(StageState state) {
    return createGaugeSample(
        "gtflow_stage_state_bytes",
        "A stage's part of one copy of the runs, as an estimate.",
        (double) state.storedBytes(),
        "stage",
        state.stage());
  }

  private Metrics.Sample createLagSample(LaggingProducer lag) {
    return createGaugeSample(
        "gtflow_producer_lag_seconds",
        "Age of the oldest unacknowledged record of the producers that are furthest behind.",
        lag.lagMillis() / 1e3,
        "source",
        lag.source(),
        "producer",
        lag.producer(),
        "cause",
        lag.cause());
  }
}
