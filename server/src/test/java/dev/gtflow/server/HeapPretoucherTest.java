package dev.gtflow.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapPretoucherTest {
  /** Runs in a child JVM, which has a node's heap. */
  public static void main(String[] arguments) {
    long initialBytes = Runtime.getRuntime().totalMemory();

    HeapPretoucher.touchHeap();

    assertThat(Runtime.getRuntime().totalMemory()).isBetween(initialBytes, initialBytes * 11 / 10);
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getType() == MemoryType.HEAP) {
        assertThat(pool.getPeakUsage().getUsed())
            .as(pool.getName())
            .isGreaterThan(pool.getUsage().getCommitted() * 3 / 4);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"-Xms320m, -Xmn224m", "-Xms192m, -Xmn128m"})
  void writesEverySpaceWithoutResizingTheHeap(String heapOption, String youngOption)
      throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:SurvivorRatio=4",
                "-Xmx1g",
                heapOption,
                youngOption,
                "-cp",
                System.getProperty("java.class.path"),
                HeapPretoucherTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }
}
