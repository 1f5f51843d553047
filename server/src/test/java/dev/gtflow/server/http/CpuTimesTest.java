package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.gtflow.protocol.metrics.Metrics.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuTimesTest {
  @TempDir Path directory;

  @Test
  void keepsTheTimeOfEndedThreadsInTheirGroup() throws IOException {
    CpuTimes times = new CpuTimes(directory);
    assertThat(times.collectSamples()).isEmpty();
    Files.writeString(directory.resolve("stat"), "cpu  100 0 200 300 0 0 0 450 0 0\ncpu0 1\n");
    writeThread(1, "task-1/2/3", 2);
    writeThread(2, "task-1/2/4", 3);
    writeThread(3, "C2 CompilerThre", 1);
    times.collectSamples();

    Files.delete(directory.resolve("self/task/1/comm"));
    writeThread(2, "task-1/2/4", 4);

    assertThat(times.collectSamples())
        .extracting(Sample::labels, Sample::value)
        .contains(
            tuple(List.of("thread", "task"), 6.0),
            tuple(List.of("thread", "C2 CompilerThre"), 1.0),
            tuple(List.of("mode", "steal"), 4.5));
  }

  private void writeThread(int threadId, String name, long cpuSeconds) throws IOException {
    Path thread = Files.createDirectories(directory.resolve("self/task/" + threadId));
    Files.writeString(thread.resolve("comm"), name + "\n");
    Files.writeString(thread.resolve("schedstat"), cpuSeconds + "000000000 5 7\n");
  }
}
