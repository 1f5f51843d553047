package dev.gtflow.bench;

import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.fault.FaultInjector;
import dev.gtflow.bench.fault.FaultSchedule;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.load.LoadOptions;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.load.QueryLoad;
import dev.gtflow.bench.measure.LatencyRecorder;
import dev.gtflow.bench.measure.MemoryMeter;
import dev.gtflow.bench.measure.ResourceMeter;
import dev.gtflow.bench.measure.ThreadTimes;
import dev.gtflow.bench.workload.Outage;
import dev.gtflow.cli.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The phases of a benchmark: warm-up, measurement with optional faults, final check and report. */
final class Benchmark {
  /** The load continues after the measurement, so that its final burst of output is not timed. */
  private static final Duration COOL_DOWN = Duration.ofSeconds(1);

  @Option(
      names = "--warmup",
      description = "Seconds of load before the measurement, after any fill.")
  private int warmupSeconds = 90;

  @Option(names = "--duration", description = "Seconds of measurement.")
  private int durationSeconds = 30;

  @Option(names = "--progress-interval", description = "Seconds between progress lines.")
  private int progressSeconds = 5;

  @Option(names = "--reread", description = "Read all sinks again at the end; implied by --fault.")
  private boolean isRereadRequested;

  @Option(names = "--idle-duration", description = "Seconds of CPU measurement after the load.")
  private int idleSeconds;

  @Option(
      names = "--memory-limit",
      description = "MiB of each local node, with its files' page cache; also sizes the heap.")
  private int memoryLimitMib;

  @Mixin private LoadOptions load;
  @Mixin private FaultSchedule faults;
  @Mixin private QueryLoad.Options queryOptions;

  Map<String, String> getJobParameters() {
    return load.getJobParameters();
  }

  Map<String, Long> getRetentionMillis() {
    return load.getRetentionMillis();
  }

  int getMemoryLimitMib() {
    return memoryLimitMib;
  }

  void checkOptions(boolean hasLocalCluster) throws IOException {
    load.listOwnGateways();
    faults.checkOptions();
    if (warmupSeconds < 0 || durationSeconds < 1 || progressSeconds < 1) {
      throw new IllegalArgumentException(
          "--duration and --progress-interval must be positive, and --warmup must not be negative");
    }
    if (isRereadRequested && load.retentionSeconds > 0) {
      throw new IllegalArgumentException("--reread cannot be combined with --retention");
    }
    if (findLongOutage().filter(outage -> outage.endNanos() >= computeEndNanos()).isPresent()) {
      throw new IllegalArgumentException(
          "--outage-start plus --outage-duration must be below --warmup plus --duration");
    }
    if (faults.hasFaults() && !hasLocalCluster) {
      throw new IllegalArgumentException("--fault cannot be combined with --config");
    }
  }

  /** Returns whether the output was exact. Resource figures need a local {@code cluster}. */
  boolean runLoad(JobHandle job, @Nullable LocalCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    long endNanos = computeEndNanos();
    long startNanos = endNanos - TimeUnit.SECONDS.toNanos(durationSeconds);
    ResourceMeter meter = cluster == null ? null : new ResourceMeter(cluster);
    // Network bytes include the warm-up, because a scrape makes the nodes recompile hot code.
    long networkBytes = -fetchNetworkBytes(job, meter);
    LatencyRecorder latencies = new LatencyRecorder(startNanos, endNanos);
    try (LoadRun run = new LoadRun(job, load, COOL_DOWN.plusNanos(endNanos), latencies);
        QueryLoad queries =
            new QueryLoad(job, queryOptions, load.workload, run, startNanos, endNanos);
        MemoryMeter memory = startMemoryMeter(cluster, run)) {
      System.err.println(
          "The load starts at Unix time " + run.getClock().originUnixMillis() + " ms");
      findLongOutage().ifPresent(outage -> watchReconnection(run, outage));
      Sample first = watchLoad(run, meter, startNanos);
      if (memory != null) {
        memory.resetPeaks();
      }
      Random random = new Random(load.workload.seed);
      FaultInjector injector =
          cluster == null ? null : new FaultInjector(cluster, job, run, random);
      FutureTask<List<String>> faultTask =
          new FutureTask<>(
              () -> injector == null ? List.of() : injectFaults(injector, random, run, endNanos));
      Thread faultThread = new Thread(faultTask, "faults");
      faultThread.setDaemon(true);
      faultThread.start();
      Sample last = watchLoad(run, meter, endNanos);
      networkBytes += fetchNetworkBytes(job, meter);
      List<String> additionalLines = new ArrayList<>();
      if (first.eventCount() < load.countOwnFillEvents()) {
        additionalLines.add(
            "warning: the fill had not ended when the measurement began; use a lower --fill-rate or a longer --warmup");
      }
      if (memory != null) {
        additionalLines.add(memory.describePeaks(last.rememberedCount()));
      }
      if (listViolations(run).isEmpty()) {
        additionalLines.addAll(faultTask.get());
      }
      if (listViolations(run).isEmpty()) {
        run.getClock().sleepUntil(last.elapsedNanos() + COOL_DOWN.toNanos());
        run.finishLoad();
      }
      faultThread.interrupt();
      faultThread.join();
      if (listViolations(run).isEmpty()
          && load.retentionSeconds == 0
          && (isRereadRequested || faults.hasFaults())) {
        run.verifyHistory();
      }
      List<String> violations = listViolations(run);
      violations.forEach(violation -> System.out.println("FAILED: " + violation));
      if (violations.isEmpty()) {
        additionalLines.addAll(queries.describeResults());
        if (injector != null && meter != null) {
          additionalLines.add(injector.describeFailovers(startNanos));
          additionalLines.addAll(measureIdleCluster(run, meter));
        }
        new Report(System.out, run, first, last).printReport(networkBytes, additionalLines);
      }
      return violations.isEmpty();
    }
  }

  private long computeEndNanos() {
    return load.workload.computeFillNanos()
        + TimeUnit.SECONDS.toNanos((long) warmupSeconds + durationSeconds);
  }

  private Optional<Outage> findLongOutage() {
    return load.workload.outages.findLongOutage(load.workload.computeFillNanos());
  }

  private @Nullable MemoryMeter startMemoryMeter(@Nullable LocalCluster cluster, LoadRun run) {
    return cluster == null || memoryLimitMib == 0
        ? null
        : new MemoryMeter(
            cluster, (long) memoryLimitMib << 20, run.getChecker().getViolations()::add);
  }

  /** Measures the end of the long outage like a fault, whose affected keys have the backlog. */
  private void watchReconnection(LoadRun run, Outage outage) {
    long delayNanos = outage.endNanos() - run.getClock().getElapsedNanos();
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS)
        .execute(
            () ->
                run.getLatencies()
                    .openWindow(
                        "reconnection",
                        "of gateways",
                        outage.endNanos(),
                        record ->
                            record instanceof OutputRecord.Reject
                                || load.workload.hasLongOutage(record.truckId())));
  }

  /** A fault that cannot be completed is a violation, so that the load ends early. */
  private List<String> injectFaults(
      FaultInjector injector, Random random, LoadRun run, long endNanos)
      throws InterruptedException {
    try {
      return faults.injectFaults(injector, random, run.getClock(), endNanos);
    } catch (IOException | RuntimeException e) {
      run.getChecker().getViolations().add("fault injection failed: " + e);
      return List.of();
    }
  }

  /**
   * Returns 0 if unknown: a node's counter is lost with the node, and a scrape enlarges a worker.
   */
  private long fetchNetworkBytes(JobHandle job, @Nullable ResourceMeter meter) throws IOException {
    return meter == null
            || meter.hasWorkers()
            || faults.hasFaults()
            || job.getConfig().tlsAuthority().isPresent()
        ? 0
        : meter.fetchReceivedBytes(job.getConfig().token());
  }

  /** Returns the report lines of the figures that are taken after the load. */
  private List<String> measureIdleCluster(LoadRun run, ResourceMeter meter)
      throws InterruptedException {
    List<String> lines = new ArrayList<>();
    Sample first = Sample.takeSample(run, meter);
    if (meter.hasWorkers()) {
      lines.add("largest worker: " + (meter.getPeakWorkerResidentBytes() >> 20) + " MiB resident");
    }
    if (idleSeconds > 0) {
      ThreadTimes firstTimes = meter.sampleThreadTimes();
      TimeUnit.SECONDS.sleep(idleSeconds);
      Sample last = Sample.takeSample(run, meter);
      long elapsedNanos = last.elapsedNanos() - first.elapsedNanos();
      lines.add(
          String.format(
              Locale.ROOT,
              "idle: %.2f cores; %s",
              last.computeClusterCores(first),
              meter.sampleThreadTimes().describeBusiest(firstTimes, elapsedNanos)));
    }
    return lines;
  }

  /** Prints progress until {@code endNanos}, the end of the input or the first violation. */
  private Sample watchLoad(LoadRun run, @Nullable ResourceMeter meter, long endNanos)
      throws InterruptedException {
    long intervalNanos = TimeUnit.SECONDS.toNanos(progressSeconds);
    run.getClock().sleepUntil(0);
    Sample sample = Sample.takeSample(run, meter);
    while (sample.elapsedNanos() < endNanos && run.isSending() && listViolations(run).isEmpty()) {
      Sample previous = sample;
      long nextNanos = (previous.elapsedNanos() / intervalNanos + 1) * intervalNanos;
      run.getClock().sleepUntil(Math.min(endNanos, nextNanos));
      sample = Sample.takeSample(run, meter);
      new Report(System.err, run, previous, sample).printProgress();
    }
    return sample;
  }

  private static List<String> listViolations(LoadRun run) {
    return run.getChecker().getViolations().getDescriptions();
  }
}
