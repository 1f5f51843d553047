package dev.gtflow.runtime.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.testsupport.KnownIssue;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeapRecoveryTest {
  /** Fills its heap, releases the reserve, and prints whether a node would halt. */
  static final class FullHeapProgram {
    private FullHeapProgram() {}

    public static void main(String[] arguments) {
      int collectionCount = Integer.parseInt(arguments[0]);
      List<byte[]> chunks = new ArrayList<>(1 << 13);
      HeapReserve.allocateReserve();
      long usedBytes = HeapRecovery.collectGarbage();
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
      boolean isConsumed = HeapRecovery.isReserveConsumed(HeapRecovery.collectGarbage());
      Reference.reachabilityFence(chunks);
      System.out.print("wasReleased=" + wasReleased + " isConsumed=" + isConsumed);
    }
  }

  /** Fills its heap in a JVM that gets no notifications, and prints whether a task would wait. */
  static final class UnnotifiedProgram {
    private UnnotifiedProgram() {}

    public static void main(String[] arguments) {
      long targetBytes = Runtime.getRuntime().maxMemory() / 100 * Integer.parseInt(arguments[0]);
      List<byte[]> chunks = new ArrayList<>(1 << 13);
      HeapRecovery.startThread(failure -> {});
      for (long usedBytes = HeapRecovery.collectGarbage();
          usedBytes < targetBytes;
          usedBytes = HeapRecovery.getUsedBytes()) {
        chunks.add(new byte[16 << 10]);
        // Reading the reserve keeps the JVM from releasing it for its age.
        HeapReserve.isReleased();
      }
      System.gc();
      boolean wasReleased = HeapReserve.isReleased();
      boolean mustWait = HeapReserve.mustTasksWait();
      chunks.clear();
      System.out.print("wasReleased=" + wasReleased + " mustWait=" + mustWait);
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

  /** Recovers a heap that a busy job's table and another job's leak fill to 95%. */
  static class TwoJobsProgram implements HeapRecovery.Evictor {
    private static final int TABLE_JOB_ID = 0;
    private static final int LEAK_JOB_ID = 1;

    private final List<List<byte[]>> chunksByJobId =
        List.of(new ArrayList<>(1 << 13), new ArrayList<>(1 << 13));

    public static void main(String[] arguments) throws Exception {
      new TwoJobsProgram().recoverHeap(Integer.parseInt(arguments[0]));
    }

    final void recoverHeap(int tablePercent) throws Exception {
      startTask(TABLE_JOB_ID, /* garbageBytes= */ 10 << 20);
      startTask(LEAK_JOB_ID, /* garbageBytes= */ 0);
      fillHeap(TABLE_JOB_ID, tablePercent);
      fillHeap(LEAK_JOB_ID, 95);
      HeapRecovery.setEvictor(this);
      HeapRecovery.recoverHeap();
    }

    @Override
    public CompletableFuture<Long> evictJob(long jobId) {
      return releaseFunctions(jobId).thenApply(ignored -> 0L);
    }

    @Override
    public CompletableFuture<Void> releaseFunctions(long jobId) {
      chunksByJobId.get((int) jobId).clear();
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void restartJobs(long jobId, long heldBytes) {
      System.out.print(jobId == LEAK_JOB_ID ? "blamed=leak" : "blamed=table");
    }

    private void fillHeap(int jobId, int usedPercent) {
      long targetBytes = Runtime.getRuntime().maxMemory() / 100 * usedPercent;
      for (long usedBytes = HeapRecovery.measureLiveBytes();
          usedBytes < targetBytes;
          usedBytes += 16 << 10) {
        chunksByJobId.get(jobId).add(new byte[16 << 10]);
      }
    }

    private static void startTask(long jobId, int garbageBytes) {
      CompletableFuture<byte[]> allocated = new CompletableFuture<>();
      Thread thread =
          new Thread(
              () -> {
                JobThread.enterTaskCode(new TaskId(jobId, 0, 0), () -> false);
                allocated.complete(Arrays.copyOf(new byte[garbageBytes], 0));
                new Semaphore(0).acquireUninterruptibly();
              });
      thread.setDaemon(true);
      thread.start();
      allocated.join();
    }
  }

  /** Threads of the jobs retain their classes, so stopping the tasks frees nothing. */
  static final class RetainedClassesProgram extends TwoJobsProgram {
    public static void main(String[] arguments) throws Exception {
      new RetainedClassesProgram().recoverHeap(Integer.parseInt(arguments[0]));
    }

    @Override
    public CompletableFuture<Long> evictJob(long jobId) {
      return CompletableFuture.completedFuture(0L);
    }
  }

  /** As during a JIT compilation, a stopped job's memory survives the next collection. */
  static final class DelayedReleaseProgram extends TwoJobsProgram {
    private final Cleaner cleaner = Cleaner.create();

    public static void main(String[] arguments) throws Exception {
      new DelayedReleaseProgram().recoverHeap(Integer.parseInt(arguments[0]));
    }

    @Override
    public CompletableFuture<Long> evictJob(long jobId) {
      System.out.print("stopped=" + jobId + " ");
      cleaner.register(new Object(), () -> releaseFunctions(jobId).join());
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public void restartJobs(long jobId, long heldBytes) {
      System.out.print("blamed=" + jobId);
    }
  }

  @Test
  void memoryThatIsFreedLateCountsForItsOwnJob() throws Exception {
    assertThat(runProgram(DelayedReleaseProgram.class, 90))
        .contains("blamed=0")
        .doesNotContain("stopped=1");
  }

  @Test
  void leakInTheFunctionsOfAJobWithItsOwnThreadIsFreed() throws Exception {
    assertThat(runProgram(RetainedClassesProgram.class, 20)).contains("blamed=leak");
  }

  @ParameterizedTest
  @CsvSource({"90, false", "99, true"})
  void taskFindsAFullHeapBeforeTheNotification(int usedPercent, boolean mustWait) throws Exception {
    assertThat(runProgram(UnnotifiedProgram.class, usedPercent))
        .contains("wasReleased=false mustWait=" + mustWait);
  }

  @Test
  void smallTableIsNotBlamedForALeak() throws Exception {
    assertThat(runProgram(TwoJobsProgram.class, 25)).contains("blamed=leak");
  }

  @Test
  @KnownIssue(title = "A full heap can suspend a healthy job", failurePattern = "blamed=table")
  void largeTableIsNotBlamedForALeak() throws Exception {
    assertThat(runProgram(TwoJobsProgram.class, 60)).contains("blamed=leak");
  }

  @Test
  void measurementDoesNotEndAJvmThatExitsOnOutOfMemoryErrors() throws Exception {
    assertThat(runProgram(SoftCacheProgram.class, 30 << 20, "-XX:+ExitOnOutOfMemoryError"))
        .contains("isCacheLive=");
  }

  @Test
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
    return runProgram(program, argument, "-XX:-ExitOnOutOfMemoryError");
  }

  private static String runProgram(Class<?> program, int argument, String jvmOption)
      throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:-UseTLAB",
                "-XX:SoftRefLRUPolicyMSPerMB=1000000",
                jvmOption,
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
