package dev.gtflow.bench.measure;

import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Samples each node's memory, which is its resident size plus the page cache of its files, and its
 * disk use. Near a limit it evicts the node's files from the page cache, so that a machine's spare
 * memory does not serve the node's reads. It needs {@code fincore} and GNU {@code dd}.
 */
public final class MemoryMeter implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** Eviction frees this fraction of the limit for what a node reads and writes until the next. */
  private static final int HEADROOM_DIVISOR = 8;

  /** The highest values of any one node in any sample, taken before that sample's eviction. */
  private record Peaks(long memoryBytes, long residentBytes, long cachedBytes, long storedBytes) {
    private static final Peaks ZERO = new Peaks(0, 0, 0, 0);
  }

  private record CachedFile(File file, long cachedBytes, long modificationMillis) {}

  private final LocalCluster cluster;
  private final long limitBytes;
  private final ScheduledExecutorService executor;
  private Peaks peaks = Peaks.ZERO;

  /** Starts sampling, which stops at the first failure. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  public MemoryMeter(LocalCluster cluster, long limitBytes, Consumer<String> failureListener) {
    this.cluster = cluster;
    this.limitBytes = limitBytes;
    // An eviction starts a process for each file, which must not delay the other nodes' samples.
    executor = Executors.newScheduledThreadPool(cluster.getNodes().size());
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      int nodeIndex = index;
      executor.scheduleWithFixedDelay(
          () -> sampleNodeOrStop(nodeIndex, failureListener),
          0,
          SAMPLE_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  public static void evictFiles(LocalNode node) throws IOException {
    for (CachedFile cached : measureFiles(ResourceMeter.listDataFiles(node))) {
      if (cached.cachedBytes() > 0) {
        evictFile(cached.file());
      }
    }
  }

  public synchronized void resetPeaks() {
    peaks = Peaks.ZERO;
  }

  /** Returns a report line with the peaks since the reset. */
  public synchronized String describePeaks(long rememberedCount) {
    return String.format(
        Locale.ROOT,
        "peaks of one node: memory %d MiB (resident %d, page cache %d), disk %d MiB; %.1f million remembered events per GiB",
        peaks.memoryBytes() >> 20,
        peaks.residentBytes() >> 20,
        peaks.cachedBytes() >> 20,
        peaks.storedBytes() >> 20,
        (double) rememberedCount
            / 1e6
            / cluster.getNodes().size()
            / ((double) peaks.memoryBytes() / (1 << 30)));
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void sampleNodeOrStop(int nodeIndex, Consumer<String> failureListener) {
    try {
      sampleNode(cluster.getNodes().get(nodeIndex));
    } catch (IOException | RuntimeException e) {
      failureListener.accept("--memory-limit cannot measure or limit the page cache: " + e);
      executor.shutdown();
    }
  }

  private void sampleNode(LocalNode node) throws IOException {
    List<File> files = ResourceMeter.listDataFiles(node);
    List<CachedFile> cachedFiles = measureFiles(files);
    long cachedBytes = cachedFiles.stream().mapToLong(CachedFile::cachedBytes).sum();
    long residentBytes = cluster.findProcess(node).map(ResourceMeter::readResidentBytes).orElse(0L);
    recordSample(residentBytes, cachedBytes, files.stream().mapToLong(File::length).sum());
    long excessBytes = residentBytes + cachedBytes - limitBytes + limitBytes / HEADROOM_DIVISOR;
    for (CachedFile cached : cachedFiles) {
      if (excessBytes > 0 && cached.cachedBytes() > 0) {
        evictFile(cached.file());
        excessBytes -= cached.cachedBytes();
      }
    }
  }

  private synchronized void recordSample(long residentBytes, long cachedBytes, long storedBytes) {
    peaks =
        new Peaks(
            Math.max(peaks.memoryBytes(), residentBytes + cachedBytes),
            Math.max(peaks.residentBytes(), residentBytes),
            Math.max(peaks.cachedBytes(), cachedBytes),
            Math.max(peaks.storedBytes(), storedBytes));
  }

  private static void evictFile(File file) throws IOException {
    runCommand(List.of("dd", "if=" + file, "iflag=nocache", "count=0"));
  }

  /** Returns the files that still exist, the least recently written first. */
  private static List<CachedFile> measureFiles(List<File> files) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("fincore", "--bytes", "--noheadings", "--output=RES,FILE", "--"));
    files.forEach(file -> command.add(file.getPath()));
    return runCommand(command)
        .lines()
        .map(line -> line.strip().split(" +", 2))
        .map(
            columns -> {
              File file = new File(columns[1]);
              return new CachedFile(file, Long.parseLong(columns[0]), file.lastModified());
            })
        .sorted(Comparator.comparingLong(CachedFile::modificationMillis))
        .toList();
  }

  /** Returns the output. The exit code is ignored, since nodes delete files at any time. */
  private static String runCommand(List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try (var output = process.getInputStream()) {
      return new String(output.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
