package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.testsupport.KnownIssue;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Job code that fills the heap or exits in ways that the inserted checks do not see. */
class FatalJobCodeTest {
  private static final String JOB = "fatal";

  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;

  /** Runs the action that each line names. */
  public static final class FatalJob implements Job {
    private static final ThreadLocal<List<byte[]>> RETAINED =
        ThreadLocal.withInitial(ArrayList::new);
    private static final CompletableFuture<Byte> CALLBACKS = new CompletableFuture<>();
    private static final List<String> STRINGS = new ArrayList<>();

    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      List<byte[]> table = new ArrayList<>();
      for (boolean hasTable = parameters.getBoolean("table", false); hasTable; ) {
        table.add(new byte[64 << 10]);
        LockSupport.parkNanos(1_000_000);
      }
      Output<Text> output = new Output<>("output", Codecs.TEXT);
      pipeline
          .readLines("lines", Key.ofString("key"), ',', 1)
          .process(
              "run",
              context -> {
                List<byte[]> cache = new ArrayList<>();
                Emitter<Text> emitter = context.getEmitter(output);
                return line -> {
                  runAction(line.toString().split(",", -1)[0], cache);
                  emitter.emit(line);
                };
              },
              output)
          .get(output)
          .writeTo("output", Guarantee.unordered().exactlyOnce());
    }

    private static void runAction(String action, List<byte[]> cache) {
      try {
        switch (action) {
          case "exit" ->
              Method.class
                  .getMethod("invoke", Object.class, Object[].class)
                  .invoke(System.class.getMethod("exit", int.class), null, new Object[] {0});
          case "halt" ->
              Method.class
                  .getMethod("invoke", Object.class, Object[].class)
                  .invoke(
                      Runtime.class.getMethod("halt", int.class),
                      Runtime.getRuntime(),
                      new Object[] {1});
          case "crash" -> crashInNativeCode();
          case "thread-crash" ->
              CompletableFuture.runAsync(
                      () -> runAction("crash", cache), task -> new Thread(task).start())
                  .join();
          case "strings" ->
              IntStream.generate(new AtomicInteger(64 << 10)::get)
                  .mapToObj("x"::repeat)
                  .forEach(STRINGS::add);
          case "unsafe" -> crashInUnsafe();
          case "field" -> cache.add(new byte[2000]);
          case "thread-local" -> RETAINED.get().add(new byte[64 << 10]);
          case "static" -> CALLBACKS.thenAccept(ByteBuffer.allocate(8000)::put);
          case "buffer" -> CALLBACKS.thenAccept(ByteBuffer.allocate(128 << 10)::put);
          case "thread" -> new Thread(() -> LockSupport.parkNanos(Long.MAX_VALUE)).start();
          default -> {}
        }
      } catch (ReflectiveOperationException | IOException | DataFormatException e) {
        throw new IllegalStateException(e);
      }
    }

    /** The other thread requests safepoints, as the collections of a busy node do. */
    private static void crashInUnsafe() throws ReflectiveOperationException {
      Field field = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      field.setAccessible(true);
      Method putLong = field.getType().getMethod("putLong", long.class, long.class);
      Semaphore safepoints = new Semaphore(0);
      new Thread(
              () -> {
                while (!Thread.getAllStackTraces().isEmpty()) {
                  safepoints.release();
                }
              })
          .start();
      safepoints.acquireUninterruptibly();
      putLong.invoke(field.get(null), 0L, 1L);
    }

    private static void crashInNativeCode() throws IOException, DataFormatException {
      try (FileChannel file =
          FileChannel.open(
              Files.createTempFile("gtflow-crash", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE)) {
        Inflater inflater = new Inflater();
        inflater.setInput(file.map(FileChannel.MapMode.READ_WRITE, 0, 4096));
        file.truncate(0);
        inflater.inflate(new byte[1]);
      }
    }
  }

  @Test
  void allocationLoopInDefineFailsOnlyTheDeploy() throws Exception {
    startServers(1);
    DeployOptions options =
        new DeployOptions(Map.of("table", "true"), Optional.empty(), Map.of(), true, Map.of());

    assertThatThrownBy(
            () ->
                scenario
                    .job
                    .getAdmin()
                    .deployJob(JOB, JobJars.buildJar(FatalJob.class), options)
                    .join())
        .hasMessageContaining("job code has filled");

    assertThat(countRunningServers()).isOne();
  }

  @Test
  void taskThatExitsIsSuspended() throws Exception {
    startServers(1);
    deployJob(JOB, 1).sendLine("exit,0");
    scenario.waitUntil("the exit", Scenario.REPAIR_TIMEOUT, () -> countRunningServers() == 0);
    scenario.cluster.start();

    waitForStallCause("it called System.exit");
    assertThat(countRunningServers()).isOne();
  }

  @Test
  void nativeCrashEndsOnlyOneServer() throws Exception {
    startServers(3);
    deployJob(JOB, 1).sendLine("crash,0");

    scenario.waitUntil("the exit", Scenario.REPAIR_TIMEOUT, () -> countRunningServers() < 3);
    waitForStallCause("it crashed the JVM");
    assertOtherJobRuns(deployJob("other", 1));
    assertThat(countRunningServers()).isEqualTo(2);
  }

  /** Two levels of reflection have the effect of {@code _exit} in native code. */
  @Test
  @KnownIssue(title = "Some job code can still end nodes", failurePattern = "running servers")
  void untracedExitEndsOnlyOneServer() throws Exception {
    assertActionEndsOnlyOneServer("halt");
  }

  @Test
  @KnownIssue(title = "Some job code can still end nodes", failurePattern = "running servers")
  void staticLeakOfAJobWithItsOwnThreadEndsNoServer() throws Exception {
    startServers(1);
    Producer producer = deployJob(JOB, 12);

    producer.sendLine("thread,0");
    for (int index = 0; index < 30_000; index++) {
      producer.sendLine("static," + index);
    }

    waitForExitOrTimeout(1);
    assertThat(countRunningServers()).as("running servers").isOne();
  }

  @Test
  @SlowTest
  @KnownIssue(title = "Some job code can still end nodes", failurePattern = "running servers")
  void taskThatCrashesInUnsafeIsSuspended() throws Exception {
    assertActionEndsOnlyOneServer("unsafe");
  }

  @Test
  @SlowTest
  @KnownIssue(title = "Some job code can still end nodes", failurePattern = "running servers")
  void crashOnAThreadOfTheJobEndsAServerOnlyOnce() throws Exception {
    startServers(1);
    deployJob(JOB, 1).sendLine("thread-crash,0");
    scenario.waitUntil("the exit", Scenario.REPAIR_TIMEOUT, () -> countRunningServers() == 0);
    scenario.cluster.start();

    waitForExitOrTimeout(1);
    assertThat(countRunningServers()).as("running servers").isOne();
  }

  /** The loop is in the JDK, so no inserted check stops it before it has consumed the reserve. */
  @Test
  @SlowTest
  @KnownIssue(title = "Some job code can still end nodes", failurePattern = "running servers")
  void fastLeakOfJdkResultsEndsNoServer() throws Exception {
    startServers(1);
    deployJob(JOB, 1).sendLine("strings,0");

    waitForExitOrTimeout(1);
    assertThat(countRunningServers()).as("running servers").isOne();
  }

  @ParameterizedTest
  @CsvSource({"field, 200000", "thread-local, 10000", "static, 60000"})
  void leakOverManyTasksSuspendsOnlyItsJob(String action, int recordCount) throws Exception {
    startServers(1);
    Producer otherProducer = deployJob("other", 1);
    Producer producer = deployJob(JOB, 12);

    for (int index = 0; index < recordCount; index++) {
      producer.sendLine(action + "," + index);
    }

    waitForStallCause("the heap was full twice");
    assertOtherJobRuns(otherProducer);
    assertThat(countRunningServers()).isOne();
  }

  /** The buffers of one step of records exceed the heap's reserve. */
  @Test
  @SlowTest
  void leakOfLargeBuffersSuspendsOnlyItsJob() throws Exception {
    leakOverManyTasksSuspendsOnlyItsJob("buffer", 60_000);
  }

  private void assertActionEndsOnlyOneServer(String action) throws Exception {
    startServers(3);
    deployJob(JOB, 1).sendLine(action + ",0");

    scenario.waitUntil("the exit", Scenario.REPAIR_TIMEOUT, () -> countRunningServers() < 3);
    waitForExitOrTimeout(2);
    assertThat(countRunningServers()).as("running servers").isEqualTo(2);
  }

  private void waitForExitOrTimeout(int runningCount) throws Exception {
    long deadlineNanos = System.nanoTime() + Scenario.PROGRESS_LIMIT.toNanos();
    scenario.waitUntil(
        "an exit or the timeout",
        Scenario.REPAIR_TIMEOUT,
        () -> countRunningServers() < runningCount || System.nanoTime() > deadlineNanos);
  }

  private void startServers(int serverCount) throws Exception {
    scenario.startCluster(
        ClusterLayout.withFreePorts(serverCount, 1),
        Map.of(
            LocalCluster.JVM_OPTIONS,
            "-Xms160m -Xmn40m -Xmx160m -XX:-CreateCoredumpOnCrash -XX:ErrorFile="
                + directory.resolve("crash-%p.log")));
  }

  private Producer deployJob(String name, int partitionCount) throws IOException {
    DeployOptions options =
        new DeployOptions(Map.of(), Optional.of(partitionCount), Map.of(), true, Map.of());
    scenario.job.getAdmin().deployJob(name, JobJars.buildJar(FatalJob.class), options).join();
    return scenario.job.getClient().openProducer(name, "lines", ProducerOptions.DEFAULT);
  }

  private void assertOtherJobRuns(Producer producer) {
    producer.sendLine("copy,0");
    assertThat(CompletableFuture.runAsync(producer::flush)).succeedsWithin(Scenario.PROGRESS_LIMIT);
  }

  private void waitForStallCause(String expectedCause) throws Exception {
    scenario.waitUntil(
        "the suspension",
        Scenario.PROGRESS_LIMIT,
        () ->
            String.valueOf(scenario.job.fetchStatus().findJob(JOB).orElseThrow().stallCause())
                .contains(expectedCause));
  }

  private long countRunningServers() {
    return scenario.cluster.getNodes().stream()
        .filter(node -> scenario.cluster.findProcess(node).isPresent())
        .count();
  }
}
