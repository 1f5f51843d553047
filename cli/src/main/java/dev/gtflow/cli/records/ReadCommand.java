package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GroupOptions;
import dev.gtflow.client.GroupReader;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the records of a sink. */
@Command(name = "read", description = "Prints a sink's committed records as JSON lines.")
public final class ReadCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** A group member's command may take seconds to start. */
  private static final Duration COMMAND_DURATION = Duration.ofSeconds(20);

  private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;
  private static final int MAX_CHUNK_BYTES = 8 << 20;
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

  // The file type bits of stat(2).
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int CHARACTER_DEVICE_TYPE = 0x2000;

  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SINK")
  private String sinkName;

  @Option(names = "--follow", description = "Wait for new records instead of stopping at the end.")
  private boolean isFollowing;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description =
          "Start at the position in FILE if it exists, and keep FILE current. Use it with an output file or --exec.")
  private @Nullable Path cursorPath;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Pass the records to this shell command, and move the cursor when it exits with 0.")
  private @Nullable String commandLine;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Without a saved cursor, start at this commit time, such as 2027-01-31T00:00:00Z.")
  private @Nullable Instant startTime;

  @Option(
      names = "--partitions",
      split = ",",
      paramLabel = "N",
      description = "Read only the keys of these partitions, also after a repartitioning.")
  private Set<Integer> partitions = new TreeSet<>();

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "Share the sink with other readers of this name. The cluster stores their position.")
  private @Nullable String groupName;

  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private volatile boolean isStopRequested;

  @Override
  public Integer call() throws IOException {
    ClientConfig config = clientOptions.loadConfig();
    if (groupName != null) {
      readAsMember(config, groupName);
      return 0;
    }
    if (cursorPath == null) {
      if (commandLine != null) {
        throw new ParameterException(command.commandLine(), "--exec needs --cursor or --group");
      }
      readSink(config, Optional.empty(), this::printRecords);
      return 0;
    }
    CursorFile cursorFile = new CursorFile(cursorPath);
    RecordOutput output = selectOutput(cursorFile);
    Closeable lock = cursorFile.acquireLock();
    try (lock) {
      cursorFile.requireConfirmed();
      Optional<Cursor> start = FileOutput.completeInterruptedAppend(cursorFile, output);
      if (start.isEmpty() && cursorFile.hasCursor()) {
        start = Optional.of(cursorFile.readCursor());
      }
      readSink(config, start, reader -> deliverRecords(reader, output));
    }
    return 0;
  }

  private void readAsMember(ClientConfig config, String name) throws IOException {
    if (cursorPath != null || startTime != null || !partitions.isEmpty()) {
      throw new ParameterException(
          command.commandLine(),
          "--group cannot be combined with --cursor, --since or --partitions; set its position with \"gtflow group reset\"");
    }
    GroupOptions options = isFollowing ? GroupOptions.FOLLOW : GroupOptions.TO_END;
    GroupRead.Output output = selectGroupOutput();
    try (GtflowClient client = GtflowClient.connect(config);
        GroupReader reader =
            client.joinGroup(
                jobName,
                sinkName,
                name,
                commandLine == null ? options : options.withPollDuration(COMMAND_DURATION))) {
      Runtime.getRuntime().addShutdownHook(new Thread(this::stopAfterBatch));
      new GroupRead(reader, output).deliverRecords(() -> isStopRequested);
    } finally {
      finished.complete(true);
    }
  }

  private GroupRead.Output selectGroupOutput() throws IOException {
    if (commandLine != null) {
      return GroupRead.createCommandOutput(commandLine);
    }
    FileOutputStream stream = new FileOutputStream(FileDescriptor.out);
    if (Files.isRegularFile(STANDARD_OUTPUT)) {
      return GroupRead.createFileOutput(STANDARD_OUTPUT, stream.getChannel());
    }
    if (isOutputPipe()) {
      System.err.println(
          "gtflow: records count as processed once they are in the pipe, even if its reader then fails;"
              + " to prevent that, append to a file (>> FILE), or run the consumer with --exec COMMAND");
    }
    return stream::write;
  }

  /** Call it only if the output is no regular file. */
  private static boolean isOutputPipe() throws IOException {
    return ((int) Files.getAttribute(STANDARD_OUTPUT, "unix:mode") & FILE_TYPE_MASK)
        != CHARACTER_DEVICE_TYPE;
  }

  private RecordOutput selectOutput(CursorFile cursorFile) throws IOException {
    if (commandLine != null) {
      return new CommandOutput(commandLine, cursorFile, isFollowing);
    }
    if (Files.isRegularFile(STANDARD_OUTPUT)) {
      return new FileOutput(
          cursorFile,
          STANDARD_OUTPUT.toFile().getCanonicalFile().toPath(),
          new FileOutputStream(FileDescriptor.out).getChannel());
    }
    boolean isPipe = isOutputPipe();
    if (isPipe) {
      String message =
          "--cursor cannot tell whether the reader of a pipe has processed the records;"
              + " append to an output file (>> FILE), or run the consumer with --exec COMMAND";
      if (!isFollowing) {
        throw new ParameterException(command.commandLine(), message);
      }
      System.err.println("gtflow: " + message + ". The next read will ask where to continue");
    }
    OutputStream stream = openStandardOutput();
    return (lines, cursor) -> {
      if (isPipe && lines.length > 0) {
        cursorFile.getUnconfirmedFile().writeCursor(cursor);
      }
      stream.write(lines);
      stream.flush();
      if (!isPipe) {
        cursorFile.writeCursor(cursor);
      }
    };
  }

  private void readSink(ClientConfig config, Optional<Cursor> start, ReadLoop loop)
      throws IOException {
    try (GtflowClient client = GtflowClient.connect(config);
        SinkReader reader =
            client.openReader(
                jobName,
                sinkName,
                new ReaderOptions(
                    isFollowing,
                    start.or(
                        () ->
                            Optional.ofNullable(startTime)
                                .map(time -> client.findCursor(jobName, sinkName, time))),
                    partitions))) {
      Runtime.getRuntime().addShutdownHook(new Thread(this::stopAfterBatch));
      loop.readRecords(reader);
    } finally {
      finished.complete(true);
    }
  }

  private void printRecords(SinkReader reader) throws IOException {
    OutputStream output = openStandardOutput();
    while (!reader.isAtEnd() && !isStopRequested) {
      Optional<SinkBatch> batch = reader.poll(POLL_TIMEOUT);
      if (batch.isPresent()) {
        batch.get().writeJsonLines(output);
      }
    }
  }

  /** Delivers all the batches that have arrived as one chunk, since each delivery costs syncs. */
  private void deliverRecords(SinkReader reader, RecordOutput output) throws IOException {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    Cursor deliveredCursor = null;
    do {
      Optional<SinkBatch> batch = reader.poll(POLL_TIMEOUT);
      try {
        while (batch.isPresent()) {
          batch.get().writeJsonLines(chunk);
          batch = chunk.size() < MAX_CHUNK_BYTES ? reader.poll(Duration.ZERO) : Optional.empty();
        }
      } catch (RequestException e) {
        // This error states that all earlier records were read, and a restart would meet it again.
        if (e.getCode().equals(ReadRequest.PARTITIONS_CHANGED)) {
          output.writeLines(chunk.toByteArray(), reader.getCursor());
          output.finishOutput();
        }
        throw e;
      }
      Cursor cursor = reader.getCursor();
      if (!cursor.equals(deliveredCursor)) {
        output.writeLines(chunk.toByteArray(), cursor);
        deliveredCursor = cursor;
        chunk.reset();
      }
    } while (!reader.isAtEnd() && !isStopRequested);
    output.finishOutput();
  }

  /** Unlike {@link System#out}, this stream reports a closed pipe. */
  private static OutputStream openStandardOutput() {
    return new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
  }

  private interface ReadLoop {
    void readRecords(SinkReader reader) throws IOException;
  }

  /** On SIGINT or SIGTERM, leaves whole lines, unless the output is blocked. */
  private void stopAfterBatch() {
    isStopRequested = true;
    finished.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, SECONDS).join();
  }
}
