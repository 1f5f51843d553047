package dev.gtflow.bench;

import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.ResourceMeter;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The counters of a benchmark at one time.
 *
 * @param clientCpuNanos this process's CPU time, except for the threads in {@code
 *     generatorCpuNanos}
 */
record Sample(
    long elapsedNanos,
    long eventCount,
    long rememberedCount,
    long generatorCpuNanos,
    long generatorWaitNanos,
    long clientCpuNanos,
    ResourceMeter.Usage cluster) {

  static Sample takeSample(LoadRun run, @Nullable ResourceMeter meter) {
    long generatorCpuNanos = run.getGeneratorCpuNanos();
    return new Sample(
        run.getClock().getElapsedNanos(),
        run.getAcknowledgedEventCount(),
        run.getChecker().countRememberedEvents(),
        generatorCpuNanos,
        run.getGeneratorWaitNanos(),
        ResourceMeter.readCpuNanos(ProcessHandle.current()) - generatorCpuNanos,
        meter == null ? ResourceMeter.Usage.UNKNOWN : meter.sampleUsage());
  }

  /** Returns the increase of {@code counter} per second since {@code earlier}. */
  double computeRate(Sample earlier, ToLongFunction<Sample> counter) {
    long increase = counter.applyAsLong(this) - counter.applyAsLong(earlier);
    return 1e9 * (double) increase / (double) (elapsedNanos - earlier.elapsedNanos);
  }

  double computeStealCores(Sample earlier) {
    return computeRate(earlier, sample -> sample.cluster.stealNanos()) / 1e9;
  }

  double computeClusterCores(Sample earlier) {
    return computeRate(earlier, sample -> sample.cluster.cpuNanos()) / 1e9;
  }
}
