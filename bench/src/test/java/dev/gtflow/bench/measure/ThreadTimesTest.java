package dev.gtflow.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadTimesTest {
  @TempDir Path procDirectory;

  @Test
  void ranksThreadNamesAndNodesByCpuTimeSinceStart() throws IOException {
    writeThread("node1", 1, "main-1", 900);
    writeThread("node2", 2, "main-1", 0);
    ThreadTimes start = readThreadTimes();
    writeThread("node1", 1, "main-1", 910);
    writeThread("node2", 2, "main-1", 20);
    writeThread("node2", 3, "task-1/0/7", 50);

    assertThat(readThreadTimes().describeBusiest(start, 100))
        .isEqualTo("busiest threads: task 0.50, main 0.30; busiest nodes: node2 0.70, node1 0.10");
  }

  private ThreadTimes readThreadTimes() {
    ThreadTimes times = new ThreadTimes();
    for (String nodeId : List.of("node1", "node2", "exited")) {
      times.addProcess(nodeId, procDirectory.resolve(nodeId));
    }
    return times;
  }

  private void writeThread(String nodeId, int threadId, String name, long cpuNanos)
      throws IOException {
    Path directory = Files.createDirectories(procDirectory.resolve(nodeId + "/task/" + threadId));
    Files.writeString(directory.resolve("comm"), name + "\n");
    Files.writeString(directory.resolve("schedstat"), cpuNanos + " 5 7\n");
  }
}
