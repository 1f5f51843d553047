package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.cli.ClientOptions;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the records of a sink. */
@Command(name = "read", description = "Prints a sink's committed records as JSON lines.")
public final class ReadCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

  @Mixin private ClientOptions clientOptions;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SINK")
  private String sinkName;

  @Option(names = "--follow", description = "Wait for new records instead of stopping at the end.")
  private boolean isFollowing;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Start at the position in FILE if it exists, and keep FILE current.")
  private @Nullable Path cursorPath;

  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private volatile boolean isStopRequested;
  private @Nullable Cursor savedCursor;

  @Override
  public Integer call() throws IOException {
    ClientConfig config = clientOptions.loadConfig();
    if (cursorPath == null) {
      readSink(config);
    } else {
      CursorFile cursorFile = new CursorFile(cursorPath);
      Closeable lock = cursorFile.acquireLock();
      try (lock) {
        savedCursor = cursorFile.hasCursor() ? cursorFile.readCursor() : null;
        readSink(config);
      }
    }
    return 0;
  }

  private void readSink(ClientConfig config) throws IOException {
    try (GtflowClient client = GtflowClient.connect(config);
        SinkReader reader =
            client.openReader(
                jobName,
                sinkName,
                new ReaderOptions(isFollowing, Optional.ofNullable(savedCursor)))) {
      Runtime.getRuntime().addShutdownHook(new Thread(this::stopAfterBatch));
      printRecords(reader);
    } finally {
      finished.complete(true);
    }
  }

  private void printRecords(SinkReader reader) throws IOException {
    // Unlike System.out, this stream reports a closed pipe, so the cursor never passes lost output.
    OutputStream output =
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
    long nextSaveNanos = System.nanoTime();
    while (!reader.isAtEnd() && !isStopRequested) {
      if (System.nanoTime() - nextSaveNanos >= 0) {
        saveCursor(reader);
        nextSaveNanos = System.nanoTime() + POLL_TIMEOUT.toNanos();
      }
      Optional<SinkBatch> batch = reader.poll(POLL_TIMEOUT);
      if (batch.isPresent()) {
        batch.get().writeJsonLines(output);
      }
    }
    saveCursor(reader);
  }

  private void saveCursor(SinkReader reader) throws IOException {
    if (cursorPath != null) {
      Cursor cursor = reader.getCursor();
      if (!cursor.equals(savedCursor)) {
        // The cursor is durable, so a power loss would otherwise lose the lines before it.
        if (Files.isRegularFile(Path.of("/dev/stdout"))) {
          FileDescriptor.out.sync();
        }
        new CursorFile(cursorPath).writeCursor(cursor);
        savedCursor = cursor;
      }
    }
  }

  /** On SIGINT or SIGTERM, leaves whole lines and an exact cursor, unless the output is blocked. */
  private void stopAfterBatch() {
    isStopRequested = true;
    boolean hasFinished =
        finished.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, SECONDS).join();
    if (!hasFinished && cursorPath != null) {
      System.err.printf(
          "gtflow: standard output was blocked for %d s; the next read with cursor %s may repeat records%n",
          SHUTDOWN_TIMEOUT_SECONDS, cursorPath);
    }
  }
}
