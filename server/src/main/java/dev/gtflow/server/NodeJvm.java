package dev.gtflow.server;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.runtime.guard.HeapWatchdog;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a JVM to run a node, and ends it. */
final class NodeJvm {
  private static final Logger LOG = LoggerFactory.getLogger(NodeJvm.class);
  private static final Duration LOG_TIMEOUT = Duration.ofMillis(500);
  private static final NonBlockingOutput OUTPUT = new NonBlockingOutput(System.out);
  private static final NonBlockingOutput ERRORS = new NonBlockingOutput(System.err);

  private NodeJvm() {}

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
      LOG.error("stopping the node: {}", cause.getMessage(), cause);
      ERRORS.awaitWritten(LOG_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /**
   * In a shutdown hook, turns an exit that no signal caused into a failure, so that a supervisor
   * restarts the node. Job code can still reach {@link System#exit} by reflection.
   */
  static void haltUnlessSignaled() {
    for (StackTraceElement[] stack : Thread.getAllStackTraces().values()) {
      if (Stream.of(stack)
          .anyMatch(
              frame ->
                  frame.getClassName().equals(Runtime.class.getName())
                      && frame.getMethodName().equals("exit"))) {
        Throwable cause = new IllegalStateException("job code called System.exit");
        cause.setStackTrace(stack);
        haltJvm(cause);
      }
    }
  }

  static void flushLogs() {
    OUTPUT.awaitWritten(LOG_TIMEOUT);
    ERRORS.awaitWritten(LOG_TIMEOUT);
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
