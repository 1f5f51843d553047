package dev.gtflow.bench;

import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.LatencyRecorder;
import dev.gtflow.bench.measure.ResourceMeter.Usage;
import dev.gtflow.bench.measure.StallWindow.Stall;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** Prints the figures of the interval between two samples. */
record Report(PrintStream output, LoadRun run, Sample first, Sample last) {
  private static final int MIN_REPORTED_WAIT_PERCENT = 5;

  void printProgress() {
    LatencyRecorder.Recent recent = run.getLatencies().takeRecent();
    output.printf(
        "%5.0f s %,11.0f events/s, max latency %5d ms, oldest unread record %5d ms",
        (double) last.elapsedNanos() / 1e9,
        computeEventRate(),
        recent.maxMillis(),
        Math.max(0, last.elapsedNanos() - run.getChecker().findOldestTriggerNanos()) / 1_000_000);
    output.printf(
        "; p99 of acknowledgments %d ms, of billing %d ms",
        recent.acknowledgmentP99Millis(), recent.billingP99Millis());
    Usage usage = last.cluster();
    if (hasClusterUsage()) {
      output.printf(
          "; %.2f cores, %d MiB resident, %d MiB on disk, %d open files; steal %.1f cores",
          last.computeClusterCores(first),
          usage.residentBytes() >> 20,
          usage.storedBytes() >> 20,
          usage.openFileCount(),
          last.computeStealCores(first));
    }
    if (last.rememberedCount() > 0) {
      output.printf("; %,d remembered events", last.rememberedCount());
    }
    output.println();
  }

  /** Prints the result of an exact run; {@code networkBytes} is 0 if unknown. */
  void printReport(long networkBytes, List<String> additionalLines) {
    output.printf(
        "exact: %d events acknowledged, %d records read, %d of them matched one by one%n",
        run.getAcknowledgedEventCount(),
        run.getReadRecordCount(),
        run.getChecker().listSinks().stream().mapToLong(run.getChecker()::getMatchedCount).sum());
    printLatency("acknowledgment", run.getLatencies().copyAcknowledgmentLatencies());
    for (Sink sink : run.getChecker().listSinks()) {
      printLatency(sink.getName(), run.getLatencies().copyOutputLatencies(sink));
    }
    printStalls(run.getLatencies().listStalls());
    if (last.rememberedCount() > 0) {
      printState();
    }
    additionalLines.forEach(output::println);
    output.printf("throughput: %.0f events/s%n", computeEventRate());
    double generatorWaitPercent = last.computeRate(first, Sample::generatorWaitNanos) / 1e7;
    if (generatorWaitPercent >= MIN_REPORTED_WAIT_PERCENT) {
      output.printf(
          "warning: the generator was behind for %.0f%% of the time, which limits throughput and adds latency; use more --gateways or cores%n",
          generatorWaitPercent);
    }
    if (hasClusterUsage()) {
      printFootprint(networkBytes);
      printEfficiency();
    }
  }

  private void printLatency(String name, Histogram millis) {
    if (millis.getTotalCount() == 0) {
      output.printf("latency of %-15s no samples%n", name + ":");
      return;
    }
    output.printf(
        "latency of %-15s p50 %5d ms, p99 %5d ms, max %5d ms (%d samples; p99.9 %d ms)%n",
        name + ":",
        millis.getValueAtPercentile(50),
        millis.getValueAtPercentile(99),
        millis.getMaxValue(),
        millis.getTotalCount(),
        millis.getValueAtPercentile(99.9));
  }

  private void printStalls(List<Stall> stalls) {
    for (Stall stall : stalls) {
      String label =
          "%s %s at %d s".formatted(stall.kind(), stall.detail(), stall.startMillis() / 1000);
      printStallQuantile(label, List.of(stall), 0);
    }
    for (String kind : stalls.stream().map(Stall::kind).distinct().toList()) {
      List<Stall> trials = stalls.stream().filter(stall -> stall.kind().equals(kind)).toList();
      if (trials.size() > 1) {
        printStallQuantile(kind + ", median of " + trials.size(), trials, trials.size() / 2);
        printStallQuantile(kind + ", worst of " + trials.size(), trials, trials.size() - 1);
      }
    }
  }

  private void printStallQuantile(String label, List<Stall> trials, int rank) {
    output.printf(
        "stall after %s: affected keys %d ms, other keys %d ms (billing p99 %d ms); within 2 s after %d ms, p99 normal after %d ms%n",
        label,
        selectRank(trials, rank, Stall::affectedMillis),
        selectRank(trials, rank, Stall::othersMillis),
        selectRank(trials, rank, Stall::othersP99Millis),
        selectRank(trials, rank, Stall::catchUpMillis),
        selectRank(trials, rank, Stall::normalMillis));
  }

  private void printState() {
    output.printf(
        "remembered events: %d at the start, %d at the end%n",
        first.rememberedCount(), last.rememberedCount());
    if (hasClusterUsage()) {
      output.printf(
          Locale.ROOT,
          "disk of all nodes: %d MiB at the start, %d MiB at the end; %d MiB read from the device, %.1f bytes per event%n",
          first.cluster().storedBytes() >> 20,
          last.cluster().storedBytes() >> 20,
          (last.cluster().readBytes() - first.cluster().readBytes()) >> 20,
          last.computeRate(first, sample -> sample.cluster().readBytes()) / computeEventRate());
    }
  }

  private void printFootprint(long networkBytes) {
    output.printf(
        Locale.ROOT,
        "footprint: %d MiB resident, %.1f disk bytes per event",
        last.cluster().residentBytes() >> 20,
        last.computeRate(first, sample -> sample.cluster().writtenBytes()) / computeEventRate());
    if (networkBytes > 0) {
      output.printf(
          Locale.ROOT,
          ", %.1f network bytes per event",
          (double) networkBytes / (double) last.eventCount());
    }
    output.println();
  }

  private void printEfficiency() {
    double clusterCores = last.computeClusterCores(first);
    double clientCores = last.computeRate(first, Sample::clientCpuNanos) / 1e9;
    output.printf(
        Locale.ROOT,
        "cores: cluster %.3f, producers and readers %.3f, generator and reference model %.3f, steal %.3f%n",
        clusterCores,
        clientCores,
        last.computeRate(first, Sample::generatorCpuNanos) / 1e9,
        last.computeStealCores(first));
    output.printf(
        "with producers and readers: %.0f events per CPU-second%n",
        computeEventRate() / (clusterCores + clientCores));
    output.printf("efficiency: %.0f events per CPU-second%n", computeEventRate() / clusterCores);
  }

  private boolean hasClusterUsage() {
    return !last.cluster().equals(Usage.UNKNOWN);
  }

  private double computeEventRate() {
    return last.computeRate(first, Sample::eventCount);
  }

  private static long selectRank(List<Stall> trials, int rank, ToLongFunction<Stall> figure) {
    return trials.stream().mapToLong(figure).sorted().toArray()[rank];
  }
}
