package dev.gtflow.bench.measure;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The CPU time of the live threads of several nodes, from Linux's /proc. */
public final class ThreadTimes {
  private static final int REPORTED_GROUP_COUNT = 3;

  private record NodeThread(String nodeId, Path directory, String name) {}

  private final Map<NodeThread, Long> cpuNanosByThread = new HashMap<>();

  /** Adds the threads of {@code processDirectory}, or none if the process has exited. */
  void addProcess(String nodeId, Path processDirectory) {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(processDirectory.resolve("task"))) {
      threads.forEach(directory -> addThread(nodeId, directory));
    } catch (IOException | DirectoryIteratorException e) {
      // The process has exited.
    }
  }

  /** Names the threads and nodes with the most CPU time in the {@code elapsedNanos} since start. */
  public String describeBusiest(ThreadTimes start, long elapsedNanos) {
    return "busiest threads: "
        + describeGroups(start, elapsedNanos, NodeThread::name)
        + "; busiest nodes: "
        + describeGroups(start, elapsedNanos, NodeThread::nodeId);
  }

  private void addThread(String nodeId, Path directory) {
    try {
      String name = Files.readString(directory.resolve("comm")).replaceAll("[-/#\\d\\s]+$", "");
      String cpuNanos = Files.readString(directory.resolve("schedstat")).split(" ", 2)[0];
      cpuNanosByThread.put(new NodeThread(nodeId, directory, name), Long.valueOf(cpuNanos));
    } catch (IOException e) {
      // The thread has exited.
    }
  }

  private String describeGroups(
      ThreadTimes start, long elapsedNanos, Function<NodeThread, String> groupSelector) {
    Map<String, Double> coresByGroup = new HashMap<>();
    cpuNanosByThread.forEach(
        (thread, cpuNanos) -> {
          long usedNanos = cpuNanos - start.cpuNanosByThread.getOrDefault(thread, 0L);
          double cores = (double) usedNanos / (double) elapsedNanos;
          coresByGroup.merge(groupSelector.apply(thread), cores, Double::sum);
        });
    return coresByGroup.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(REPORTED_GROUP_COUNT)
        .map(group -> String.format(Locale.ROOT, "%s %.2f", group.getKey(), group.getValue()))
        .collect(Collectors.joining(", "));
  }
}
