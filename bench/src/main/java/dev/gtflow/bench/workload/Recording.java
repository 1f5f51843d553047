package dev.gtflow.bench.workload;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file of lines with their timing: a version line, then for each line its source (1 byte),
 * scheduled time in nanoseconds (8), length (4) and bytes.
 */
public final class Recording implements LineStream {
  private static final byte[] VERSION_LINE = "gtflow load 1\n".getBytes(StandardCharsets.UTF_8);
  private static final int HEADER_BYTES = 13;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final Source[] SOURCES = Source.values();

  private final Path file;
  private final double speed;
  private final InputStream input;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final byte[] line = new byte[LineFileReader.MAX_LINE_BYTES];
  private volatile boolean isEndRequested;

  Recording(Path file, double speed) throws IOException {
    this.speed = speed;
    this.file = file;
    input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    if (!Arrays.equals(input.readNBytes(VERSION_LINE.length), VERSION_LINE)) {
      input.close();
      throw new IOException(file + " is not a recording of format version 1");
    }
  }

  /** Writes all of {@code stream} to {@code file}, and returns the number of lines. */
  public static long writeFile(LineStream stream, Path file) throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
      output.write(VERSION_LINE);
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      LineConsumer writer =
          (source, scheduledNanos, bytes, offset, length) -> {
            header.clear().put((byte) source.ordinal()).putLong(scheduledNanos).putInt(length);
            try {
              output.write(header.array());
              output.write(bytes, offset, length);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      return stream.readAllLines(writer);
    }
  }

  @Override
  public boolean readLine(LineConsumer consumer) throws IOException {
    int headerLength = isEndRequested ? 0 : input.readNBytes(header.array(), 0, HEADER_BYTES);
    if (headerLength == 0) {
      return false;
    }
    int sourceIndex = Byte.toUnsignedInt(header.clear().get());
    long scheduledNanos = (long) ((double) header.getLong() / speed);
    int length = header.getInt();
    if (headerLength < HEADER_BYTES
        || sourceIndex >= SOURCES.length
        || Integer.compareUnsigned(length, line.length) > 0
        || input.readNBytes(line, 0, length) < length) {
      throw new IOException(file + " is truncated or corrupt");
    }
    consumer.acceptLine(SOURCES[sourceIndex], scheduledNanos, line, 0, length);
    return true;
  }

  @Override
  public void requestEnd() {
    isEndRequested = true;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
