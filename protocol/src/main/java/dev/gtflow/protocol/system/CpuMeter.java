package dev.gtflow.protocol.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The cores that this process may use, and their utilization. The JDK rounds a container's limit up
 * to whole cores, lets an option override it, and ignores the affinity in its utilization.
 */
final class CpuMeter {
  /** In a line of /proc/stat, after the name: user, nice, system, idle, iowait, irq, softirq. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  private static final int STEAL_COLUMN = 8;

  private final Path root;
  private final IntSupplier platformPercent;
  private long busyTicks;
  private long totalTicks;

  /**
   * Creates a meter for Linux's /proc and /sys below {@code root}.
   *
   * @param platformPercent the utilization of the container's limit, or else of the machine
   */
  CpuMeter(Path root, IntSupplier platformPercent) {
    this.root = root;
    this.platformPercent = platformPercent;
  }

  /** Returns the lower of the container's CPU limit and the affinity. Both can change. */
  int readMillicores() {
    int coreCount = readAllowedCores().cardinality();
    return Math.min(
        1000 * (coreCount > 0 ? coreCount : Runtime.getRuntime().availableProcessors()),
        findQuotaMillicores().orElse(Integer.MAX_VALUE));
  }

  /** Returns the utilization since the last call, by all processes. */
  int samplePercent() {
    BitSet allowedCores = readAllowedCores();
    List<String[]> cores =
        readLines("proc/stat").stream()
            .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
            .map(line -> line.split(" ", -1))
            .toList();
    List<String[]> ownCores =
        cores.stream()
            .filter(columns -> allowedCores.get(Integer.parseInt(columns[0].substring(3))))
            .toList();
    if (ownCores.isEmpty() || ownCores.size() == cores.size()) {
      return platformPercent.getAsInt();
    }
    long busyDifference = sumColumns(ownCores, BUSY_COLUMNS) - busyTicks;
    long totalDifference =
        sumColumns(ownCores, IntStream.rangeClosed(1, STEAL_COLUMN).toArray()) - totalTicks;
    busyTicks += busyDifference;
    totalTicks += totalDifference;
    // The differences mean nothing if the affinity has just changed.
    int percent =
        totalDifference <= 0
            ? 0
            : (int) Math.max(0, Math.min(100, 100 * busyDifference / totalDifference));
    return findQuotaMillicores().isPresent()
        ? Math.max(percent, platformPercent.getAsInt())
        : percent;
  }

  private static long sumColumns(List<String[]> rows, int[] columns) {
    return rows.stream()
        .flatMapToLong(row -> IntStream.of(columns).mapToLong(index -> Long.parseLong(row[index])))
        .sum();
  }

  private BitSet readAllowedCores() {
    BitSet cores = new BitSet();
    for (String line : readLines("proc/self/status")) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return cores;
  }

  /** Takes the lowest limit of the process's control group and its ancestors, in either version. */
  private OptionalInt findQuotaMillicores() {
    IntStream.Builder limits = IntStream.builder();
    for (String line : readLines("proc/self/cgroup")) {
      String[] fields = line.split(":", 3);
      boolean isVersion2 = fields[1].isEmpty();
      if (!isVersion2 && !List.of(fields[1].split(",", -1)).contains("cpu")) {
        continue;
      }
      // A container without a namespace of its own sees its group at the mount point.
      for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
        String directory = (isVersion2 ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu") + group;
        String limit =
            isVersion2
                ? String.join("", readLines(directory + "/cpu.max"))
                : String.join("", readLines(directory + "/cpu.cfs_quota_us"))
                    + " "
                    + String.join("", readLines(directory + "/cpu.cfs_period_us"));
        if (limit.matches("[0-9]+ [0-9]+")) {
          String[] micros = limit.split(" ", -1);
          long millicores = 1000 * Long.parseLong(micros[0]) / Long.parseLong(micros[1]);
          limits.add((int) Math.max(1, Math.min(Integer.MAX_VALUE, millicores)));
        }
      }
    }
    return limits.build().min();
  }

  private List<String> readLines(String file) {
    try {
      return Files.readAllLines(root.resolve(file));
    } catch (IOException e) {
      return List.of();
    }
  }
}
