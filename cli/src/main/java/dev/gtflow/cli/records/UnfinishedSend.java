package dev.gtflow.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.system.DurableFiles;
import dev.gtflow.protocol.system.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.UUID;

/**
 * The generated producer id under which a file is sent without {@code --producer}. It is kept in a
 * locked state file until the run succeeds, so that a repeat of an unfinished run resumes.
 */
final class UnfinishedSend implements Closeable {
  private static final int MAX_STATE_BYTES = 256;

  private final Path stateFile;
  private final FileChannel channel;

  /** The records after the {@code completed} ones are sent under {@code producerId}. */
  record Run(String producerId, StreamPosition completed) {}

  private UnfinishedSend(Path stateFile, FileChannel channel) {
    this.stateFile = stateFile;
    this.channel = channel;
  }

  /** Returns the user's state directory, or a temporary one for a user without a writable home. */
  static Path findStateDirectory() {
    return PrivateFiles.findStateDirectory()
        .orElseGet(
            () ->
                Path.of(
                    System.getProperty("java.io.tmpdir"),
                    "gtflow-" + System.getProperty("user.name")));
  }

  /**
   * Locks the state for {@code inputName}, which identifies a file and its destination. A run that
   * is still alive keeps its state, so a concurrent one is new input.
   */
  static UnfinishedSend lockState(Path directory, String inputName) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    UUID name = UUID.nameUUIDFromBytes(inputName.getBytes(UTF_8));
    for (int runIndex = 0; ; runIndex++) {
      Path stateFile = directory.resolve("send-" + name + "-" + runIndex);
      FileChannel channel =
          FileChannel.open(
              stateFile,
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
      // A run that has just succeeded deletes the file before it releases the lock.
      if (channel.tryLock() != null && Files.exists(stateFile)) {
        return new UnfinishedSend(stateFile, channel);
      }
      channel.close();
    }
  }

  /** Returns the state of an earlier run that did not succeed. */
  Optional<Run> findRun() throws IOException {
    ByteBuffer content = ByteBuffer.allocate(MAX_STATE_BYTES);
    channel.read(content, 0);
    String[] parts = UTF_8.decode(content.flip()).toString().split(" ", -1);
    StreamPosition completed =
        parts.length == 1
            ? StreamPosition.START
            : new StreamPosition(
                Long.parseLong(parts[1], 16), Integer.parseUnsignedInt(parts[2], 16));
    return Optional.of(new Run(parts[0], completed))
        .filter(run -> run.producerId().startsWith(ProducerRequest.SEND_ID_PREFIX));
  }

  /** Starts the file as new input, and returns once the new id is durable. */
  Run createRun() throws IOException {
    Run run = new Run(generateProducerId(), StreamPosition.START);
    channel.truncate(0);
    writeState(run.producerId());
    return run;
  }

  /** Lets a repeat skip the {@code completed} records, so that their id can be released. */
  void saveCompletedRecords(StreamPosition completed) throws IOException {
    // The fixed width lets one write replace the previous state.
    writeState(
        "%s %016x %08x".formatted(generateProducerId(), completed.recordCount(), completed.hash()));
  }

  private void writeState(String state) throws IOException {
    channel.write(UTF_8.encode(state), 0);
    channel.force(true);
    DurableFiles.syncParent(stateFile);
  }

  private static String generateProducerId() {
    return ProducerRequest.SEND_ID_PREFIX + UUID.randomUUID();
  }

  /** Makes the next run new input. */
  void markFinished() throws IOException {
    DurableFiles.deleteFile(stateFile);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
