package dev.gtflow.cli.local;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Chooses a node's JVM options by role and cluster size; see journal/node-footprint.md. */
final class JvmOptions {
  /** Above this node count, memory and compilation per process matter more than peak speed. */
  private static final int MAX_SMALL_CLUSTER_NODES = 9;

  /** Above this node count, workers trade latency for fewer wake-ups. */
  private static final int MAX_UNCOALESCED_NODES = 64;

  /** With fewer cores beyond one per node, early compilation takes its time from the tasks. */
  private static final int SPARE_CORE_COUNT = 2;

  /** The serial collector is faster, but beyond this its pauses can exceed the failure timeout. */
  private static final long MAX_SERIAL_HEAP_MIB = 4096;

  private static final String G1 = "-XX:+UseG1GC";
  private static final Pattern MAX_HEAP_OPTION = Pattern.compile("-Xmx([0-9]{1,9})([gGmM])");

  private static final List<String> COMMON =
      List.of(
          "-XX:-UsePerfData",
          // Lets a crashing node report the task whose code crashed it.
          "-XX:OnError=kill %p;sleep 2",
          // See CompactStrings.
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "-Dsun.misc.unsafe.memory.access=allow");
  private static final long INITIAL_HEAP_MIB = 320;
  private static final List<String> FULL_SIZE =
      List.of("-Xms" + INITIAL_HEAP_MIB + "m", "-Xmn224m", "-Xmx3g");
  private static final List<String> LEAN_SERVER =
      List.of("-Xms96m", "-Xmn64m", "-Xmx1g", "-XX:CICompilerCount=2");
  private static final List<String> LEAN_WORKER =
      List.of(
          "-Xms24m",
          "-Xmn6m",
          "-Xmx192m",
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          "-XX:ReservedCodeCacheSize=32m",
          "-XX:ActiveProcessorCount=2",
          // Most code runs a few times a second, with cold caches; see journal/many-processes.md.
          "-XX:CompileThresholdScaling=0.1",
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UseTransparentHugePages",
          // These stop the JVM's periodic wake-ups.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:GuaranteedSafepointInterval=0",
          "-XX:AsyncDeflationInterval=0");

  private JvmOptions() {}

  static boolean isLargeCluster(int nodeCount) {
    return nodeCount > MAX_SMALL_CLUSTER_NODES;
  }

  /** Returns the defaults followed by {@code overrides}, which therefore take precedence. */
  static List<String> selectOptions(NodeRole role, int nodeCount, List<String> overrides) {
    List<String> options = new ArrayList<>(COMMON);
    long heapMib = findMaxHeapMib(overrides).orElse(INITIAL_HEAP_MIB);
    if (isLargeCluster(nodeCount)) {
      options.addAll(role == NodeRole.SERVER ? LEAN_SERVER : LEAN_WORKER);
    } else {
      // The JVM refuses an initial heap size above the maximum.
      options.addAll(
          heapMib < INITIAL_HEAP_MIB
              ? List.of("-Xms" + heapMib + "m", "-Xmn" + heapMib / 4 + "m")
              : FULL_SIZE);
      options.addAll(readOptions("node.options"));
      if (Runtime.getRuntime().availableProcessors() >= nodeCount + SPARE_CORE_COUNT) {
        options.addAll(readOptions("early-compilation.options"));
      }
    }
    if (role == NodeRole.WORKER && nodeCount > MAX_UNCOALESCED_NODES) {
      options.add("-Dgtflow.socketPollIntervalMillis=90");
    }
    // The JVM refuses to start with two collectors.
    if (overrides.stream().noneMatch(JvmOptions::selectsCollector)) {
      options.add(heapMib > MAX_SERIAL_HEAP_MIB ? G1 : "-XX:+UseSerialGC");
    }
    if (options.contains(G1) || overrides.contains(G1)) {
      // G1 enlarges a young generation that has only a minimum. See journal/young-generation.md.
      options.replaceAll(option -> option.replaceFirst("^-Xmn", "-XX:NewSize="));
    }
    options.addAll(overrides);
    return options;
  }

  /** Returns the options in an argument file that {@code gtflow node} also uses. */
  static List<String> readOptions(String fileName) {
    try (InputStream file = requireNonNull(JvmOptions.class.getResourceAsStream(fileName))) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OptionalLong findMaxHeapMib(List<String> options) {
    OptionalLong heapMib = OptionalLong.empty();
    for (String option : options) {
      Matcher matcher = MAX_HEAP_OPTION.matcher(option);
      if (matcher.matches()) {
        long unitMib = matcher.group(2).equalsIgnoreCase("g") ? 1024 : 1;
        heapMib = OptionalLong.of(Long.parseLong(matcher.group(1)) * unitMib);
      }
    }
    return heapMib;
  }

  private static boolean selectsCollector(String option) {
    return option.matches("-XX:\\+Use\\w+GC");
  }
}
