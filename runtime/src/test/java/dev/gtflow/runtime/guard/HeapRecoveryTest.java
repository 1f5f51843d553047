package dev.gtflow.runtime.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapRecoveryTest {
  /** Fills its heap, releases the reserve, and prints whether a node would halt. */
  static final class FullHeapProgram {
    private FullHeapProgram() {}

    public static void main(String[] arguments) {
      int collectionCount = Integer.parseInt(arguments[0]);
      List<byte[]> chunks = new ArrayList<>(1 << 13);
      HeapReserve.allocateReserve();
      long usedBytes = HeapRecovery.measureLiveBytes();
      while (!HeapRecovery.isReserveConsumed(usedBytes)) {
        chunks.add(new byte[16 << 10]);
        usedBytes = HeapRecovery.getUsedBytes();
      }
      // Reading the reserve keeps the JVM from releasing it for its age.
      for (int index = 0; !HeapReserve.isReleased() && index < collectionCount; index++) {
        System.gc();
      }
      boolean wasReleased = HeapReserve.isReleased();
      HeapReserve.releaseReserve();
      boolean isConsumed = HeapRecovery.isReserveConsumed(HeapRecovery.measureLiveBytes());
      Reference.reachabilityFence(chunks);
      System.out.print("wasReleased=" + wasReleased + " isConsumed=" + isConsumed);
    }
  }

  /** The serial collector compacts completely only in every fourth full collection. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void releasedReserveDoesNotCountAsLiveMemory(int earlierCollectionCount) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:-UseTLAB",
                "-XX:SoftRefLRUPolicyMSPerMB=1000000",
                "-Xms64m",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                FullHeapProgram.class.getName(),
                Integer.toString(earlierCollectionCount))
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
    assertThat(output).contains("wasReleased=false isConsumed=false");
  }
}
