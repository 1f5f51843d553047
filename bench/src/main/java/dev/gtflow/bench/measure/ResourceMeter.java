package dev.gtflow.bench.measure;

import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.cluster.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads what a local cluster's processes use from Linux's /proc. Cumulative figures keep the last
 * sample of each process that has exited.
 */
public final class ResourceMeter {
  private static final long NANOS_PER_CLOCK_TICK = 10_000_000;
  private static final int STEAL_FIELD_INDEX = 8;

  /**
   * The sums over all nodes; the first four are cumulative.
   *
   * @param stealNanos the CPU time that the hypervisor has withheld from the whole machine
   */
  public record Usage(
      long cpuNanos,
      long stealNanos,
      long writtenBytes,
      long readBytes,
      long residentBytes,
      long openFileCount,
      long storedBytes) {
    public static final Usage UNKNOWN = new Usage(0, 0, 0, 0, 0, 0, 0);
  }

  private final LocalCluster cluster;
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final Map<Long, Long> writtenBytesByPid = new HashMap<>();
  private final Map<Long, Long> readBytesByPid = new HashMap<>();
  private long peakWorkerResidentBytes;

  public ResourceMeter(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the user and system time of {@code process}, or 0 if it has exited. */
  public static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  public Usage sampleUsage() {
    long residentBytes = 0;
    long openFileCount = 0;
    long storedBytes = 0;
    for (LocalNode node : cluster.getNodes()) {
      storedBytes += listDataFiles(node).stream().mapToLong(File::length).sum();
      for (ProcessHandle process : cluster.findProcess(node).stream().toList()) {
        Path directory = resolveProcDirectory(process);
        cpuNanosByPid.merge(process.pid(), readCpuNanos(process), Math::max);
        writtenBytesByPid.merge(
            process.pid(), readField(directory.resolve("io"), "write_bytes:"), Math::max);
        readBytesByPid.merge(
            process.pid(), readField(directory.resolve("io"), "read_bytes:"), Math::max);
        residentBytes += readResidentBytes(process);
        if (node.role() == NodeRole.WORKER) {
          long peakBytes = 1024 * readField(directory.resolve("status"), "VmHWM:");
          peakWorkerResidentBytes = Math.max(peakWorkerResidentBytes, peakBytes);
        }
        openFileCount += listFiles(directory.resolve("fd").toFile()).size();
      }
    }
    return new Usage(
        sumValues(cpuNanosByPid),
        readStealNanos(),
        sumValues(writtenBytesByPid),
        sumValues(readBytesByPid),
        residentBytes,
        openFileCount,
        storedBytes);
  }

  public ThreadTimes sampleThreadTimes() {
    ThreadTimes times = new ThreadTimes();
    for (LocalNode node : cluster.getNodes()) {
      cluster
          .findProcess(node)
          .ifPresent(process -> times.addProcess(node.id(), resolveProcDirectory(process)));
    }
    return times;
  }

  public boolean hasWorkers() {
    return cluster.getLayout().nodeCount() > cluster.getLayout().machineCount();
  }

  /** Returns the highest resident size that any sampled worker has ever had. */
  public long getPeakWorkerResidentBytes() {
    return peakWorkerResidentBytes;
  }

  /** Returns the bytes that nodes have received since they started. Every node must be running. */
  public long fetchReceivedBytes(String token) throws IOException {
    long byteCount = 0;
    for (LocalNode node : cluster.getNodes()) {
      byteCount +=
          NodeMetrics.fetchMetrics(node, token).sumSamples("gtflow_network_received_bytes");
    }
    return byteCount;
  }

  static long readResidentBytes(ProcessHandle process) {
    return 1024 * readField(resolveProcDirectory(process).resolve("status"), "VmRSS:");
  }

  static List<File> listDataFiles(LocalNode node) {
    return walkFiles(node.dataDirectory().toFile()).toList();
  }

  private static Path resolveProcDirectory(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }

  /** Returns 0 on a system without /proc. */
  private static long readStealNanos() {
    try {
      String[] totals = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
      return Long.parseLong(totals[STEAL_FIELD_INDEX]) * NANOS_PER_CLOCK_TICK;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns a numeric field of a /proc file, or 0 if the process has exited. */
  private static long readField(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  // java.io.File tolerates the files that nodes delete concurrently; Files.walk throws.
  private static Stream<File> walkFiles(File file) {
    return file.isFile()
        ? Stream.of(file)
        : listFiles(file).stream().flatMap(ResourceMeter::walkFiles);
  }

  private static List<File> listFiles(File directory) {
    File[] files = directory.listFiles();
    return files == null ? List.of() : Arrays.asList(files);
  }

  private static long sumValues(Map<Long, Long> valuesByPid) {
    return valuesByPid.values().stream().mapToLong(Long::longValue).sum();
  }
}
