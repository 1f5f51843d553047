package dev.gtflow.runtime.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.testsupport.KnownIssue;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  /** Prints whether a cache of soft references counts as live memory. */
  static final class SoftCacheProgram {
    private SoftCacheProgram() {}

    public static void main(String[] arguments) {
      int cacheBytes = Integer.parseInt(arguments[0]);
      SoftReference<byte[]> cache = new SoftReference<>(new byte[cacheBytes]);
      System.out.print("isCacheLive=" + (HeapRecovery.measureLiveBytes() > cacheBytes));
      Reference.reachabilityFence(cache);
    }
  }

  @Test
  @KnownIssue(title = "A full heap can suspend a healthy job", failurePattern = "isCacheLive=true")
  void softReferencesDoNotCountAsLiveMemory() throws Exception {
    assertThat(runProgram(SoftCacheProgram.class, 30 << 20)).contains("isCacheLive=false");
  }

  /** The serial collector compacts completely only in every fourth full collection. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void releasedReserveDoesNotCountAsLiveMemory(int earlierCollectionCount) throws Exception {
    assertThat(runProgram(FullHeapProgram.class, earlierCollectionCount))
        .contains("wasReleased=false isConsumed=false");
  }

  private static String runProgram(Class<?> program, int argument) throws Exception {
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
                program.getName(),
                Integer.toString(argument))
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
    return output;
  }
}
