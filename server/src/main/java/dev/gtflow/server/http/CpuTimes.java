package dev.gtflow.server.http;

import dev.gtflow.protocol.metrics.Metrics.Sample;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads the CPU times of this process's threads and of its machine from Linux's /proc. */
final class CpuTimes {
  /** The first columns of /proc/stat, in their order. */
  private static final List<String> MODES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  /** The unit of /proc/stat on every Linux architecture that has a JVM. */
  private static final double TICKS_PER_SECOND = 100;

  private static final Pattern THREAD_SUFFIX = Pattern.compile("[-/#]\\d.*|[-/#\\d]+$");

  private final Path procDirectory;
  private final Map<String, Long> nanosByGroup = new HashMap<>();
  private Map<Path, Long> nanosByThread = Map.of();

  CpuTimes(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns no samples without /proc. A thread's time since the last call is lost if it ends. */
  synchronized List<Sample> collectSamples() {
    List<Sample> samples = new ArrayList<>();
    try {
      String[] ticks = Files.readAllLines(procDirectory.resolve("stat")).get(0).split(" +", -1);
      for (int index = 0; index < MODES.size(); index++) {
        samples.add(
            new Sample(
                "gtflow_machine_cpu_seconds_total",
                "Time of all of the machine's cores, by mode.",
                /* isCounter= */ true,
                List.of("mode", MODES.get(index)),
                (double) Long.parseLong(ticks[index + 1]) / TICKS_PER_SECOND));
      }
      addThreadTimes();
    } catch (IOException e) {
      return List.of();
    }
    nanosByGroup.forEach(
        (group, nanos) ->
            samples.add(
                new Sample(
                    "gtflow_thread_cpu_seconds_total",
                    "CPU time of this node's threads, by their name without its number.",
                    /* isCounter= */ true,
                    List.of("thread", group),
                    (double) nanos / 1e9)));
    return samples;
  }

  /** Adds differences, so that a group's total does not fall when one of its threads ends. */
  private void addThreadTimes() throws IOException {
    Map<Path, Long> currentNanos = new HashMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(procDirectory.resolve("self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          long nanos =
              Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
          currentNanos.put(thread, nanos);
          nanosByGroup.merge(
              THREAD_SUFFIX.matcher(name).replaceFirst(""),
              Math.max(0, nanos - nanosByThread.getOrDefault(thread, 0L)),
              Long::sum);
        } catch (IOException e) {
          // The thread has ended.
        }
      }
    }
    nanosByThread = currentNanos;
  }
}
