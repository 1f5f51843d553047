package dev.gtflow.server;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.runtime.guard.ExitSuspects;
import dev.gtflow.runtime.guard.HeapReserve;
import dev.gtflow.runtime.guard.HeapWatchdog;
import dev.gtflow.runtime.guard.JobThread;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a JVM to run a node, and ends it. */
final class NodeJvm {
  private static final Logger LOG = LoggerFactory.getLogger(NodeJvm.class);
  private static final Duration LOG_TIMEOUT = Duration.ofMillis(500);
  private static final NonBlockingOutput OUTPUT = new NonBlockingOutput(System.out);
  private static final NonBlockingOutput ERRORS = new NonBlockingOutput(System.err);

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  private static volatile BiFunction<ExitSuspects, String, CompletableFuture<Void>>
      suspectReporter = (suspects, cause) -> CompletableFuture.completedFuture(null);

  private NodeJvm() {}

  static void setSuspectReporter(
      BiFunction<ExitSuspects, String, CompletableFuture<Void>> reporter) {
    suspectReporter = reporter;
  }

  static void prepareJvm() throws IOException {
    System.setOut(new PrintStream(OUTPUT, true, StandardCharsets.UTF_8));
    System.setErr(new PrintStream(ERRORS, true, StandardCharsets.UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(NodeJvm::flushLogs, "gtflow-flush"));
    loadCompression();
    HeapPretoucher.touchHeap();
    HeapWatchdog.startWatching(NodeJvm::haltJvm);
  }

  /** Logs {@code cause}, and exits with status 1 without running shutdown hooks. */
  static void haltJvm(Throwable cause) {
    try {
      JobThread.blockAllTasks();
      HeapReserve.releaseReserve();
      LOG.error("stopping the node: {}", cause.getMessage(), cause);
      if (cause instanceof OutOfMemoryError || cause.getCause() instanceof OutOfMemoryError) {
        reportSuspects(ExitSuspects.ofFullHeap(), "the heap was full");
      }
      ERRORS.awaitWritten(LOG_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /**
   * In a shutdown hook, turns an exit that no signal caused into a failure, so that a supervisor
   * restarts the node. Job code can still reach {@link System#exit} through the JDK.
   */
  static void haltUnlessSignaled() {
    for (Map.Entry<Thread, StackTraceElement[]> thread : Thread.getAllStackTraces().entrySet()) {
      StackTraceElement[] stack = thread.getValue();
      if (Stream.of(stack)
          .anyMatch(
              frame ->
                  frame.getClassName().equals(Runtime.class.getName())
                      && frame.getMethodName().equals("exit"))) {
        Throwable cause = new IllegalStateException("job code called System.exit");
        cause.setStackTrace(stack);
        reportSuspects(ExitSuspects.ofThread(thread.getKey().getName()), "it called System.exit");
        haltJvm(cause);
      }
    }
  }

  /** In a shutdown hook, returns whether the JVM is crashing, and blames that thread's task. */
  static boolean tryReportCrash() {
    Optional<String> threadName = CrashReport.findCrashedThreadName();
    threadName.ifPresent(
        name ->
            reportSuspects(
                ExitSuspects.ofThread(name),
                "it crashed the JVM; see the file hs_err_pid"
                    + ProcessHandle.current().pid()
                    + ".log"));
    return threadName.isPresent();
  }

  static void flushLogs() {
    OUTPUT.awaitWritten(LOG_TIMEOUT);
    ERRORS.awaitWritten(LOG_TIMEOUT);
  }

  /** Blocks the failed thread, so a main loop that has failed itself does nothing more. */
  private static void reportSuspects(ExitSuspects suspects, String cause) {
    JobThread.blockAllTasks();
    try {
      suspectReporter.apply(suspects, cause).get(REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("cannot report the suspected tasks {}: {}", suspects.tasks(), e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The JVM never repeats a failed class initialization, so it must not wait for the first use. */
  private static void loadCompression() throws IOException {
    try {
      Bytes sample = Bytes.encodeUtf8("gtflow");
      Compression.decompress(Compression.compress(sample), sample.length());
    } catch (LinkageError e) {
      throw new IOException(
          "cannot load the native zstd library; it needs an installation directory, or else a java.io.tmpdir, that is not mounted noexec: "
              + e.getMessage(),
          e);
    }
  }
}
