package dev.gtflow.connectors.iceberg;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** A file of a warehouse directory. Closing its output stream syncs its content and its name. */
record LocalFile(String location, Path path) implements InputFile, OutputFile {
  private static final int BUFFER_BYTES = 256 << 10;

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  Path getDirectory() {
    return requireNonNull(path.toAbsolutePath().getParent());
  }

  @Override
  public long getLength() {
    try {
      return Files.size(path);
    } catch (NoSuchFileException e) {
      throw new NotFoundException(e, "file %s does not exist", location);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public SeekableInputStream newStream() {
    return org.apache.iceberg.Files.localInput(path.toFile()).newStream();
  }

  @Override
  public boolean exists() {
    return Files.exists(path);
  }

  @Override
  public PositionOutputStream create() {
    return openStream(StandardOpenOption.CREATE_NEW);
  }

  @Override
  public PositionOutputStream createOrOverwrite() {
    return openStream(StandardOpenOption.TRUNCATE_EXISTING);
  }

  @Override
  public InputFile toInputFile() {
    return this;
  }

  void deleteFile() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private PositionOutputStream openStream(StandardOpenOption mode) {
    try {
      createDirectories(getDirectory());
      return new SyncingStream(
          FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.CREATE, mode),
          getDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static final class SyncingStream extends PositionOutputStream {
    private final FileChannel channel;
    private final Path directory;
    private final OutputStream output;
    private long position;

    SyncingStream(FileChannel channel, Path directory) {
      this.channel = channel;
      this.directory = directory;
      output = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) throws IOException {
      output.write(value);
      position++;
    }

    @Override
    public void write(byte[] array, int offset, int length) throws IOException {
      output.write(array, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      if (channel.isOpen()) {
        try (channel) {
          output.flush();
          channel.force(true);
        }
        syncDirectory(directory);
      }
    }
  }
}
