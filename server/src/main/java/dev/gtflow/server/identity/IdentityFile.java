package dev.gtflow.server.identity;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a {@link StoredIdentity} in two files. They are overwritten in place, one after the other,
 * so that a crash or a flipped bit spares one, and a server can start on a full disk. Every method
 * blocks.
 */
final class IdentityFile {
  private static final List<String> PATHS = List.of("identity", "identity.copy");
  private static final int FORMAT_VERSION = 1;
  private static final int BLOCK_BYTES = 4096;

  /** {@code revision} counts the writes. */
  record Content(long revision, StoredIdentity identity) {}

  private final Disk disk;
  private long revision;
  private int latestCopyIndex;

  IdentityFile(Disk disk) {
    this.disk = disk;
  }

  static boolean existsOn(Disk disk) throws IOException {
    return disk.exists(PATHS.get(0)) || disk.exists(PATHS.get(1));
  }

  /** Returns the latest intact copy. A failed read is fatal only if there is none. */
  Optional<StoredIdentity> readIdentity() {
    StoredIdentity identity = null;
    UncheckedIOException readFailure = null;
    for (int index = 0; index < PATHS.size(); index++) {
      try {
        Optional<Content> copy = readCopy(PATHS.get(index));
        if (copy.isPresent() && copy.get().revision() > revision) {
          identity = copy.get().identity();
          revision = copy.get().revision();
          latestCopyIndex = index;
        }
      } catch (UncheckedIOException e) {
        readFailure = e;
      }
    }
    if (identity == null && readFailure != null) {
      throw readFailure;
    }
    return Optional.ofNullable(identity);
  }

  void writeIdentity(StoredIdentity identity) throws IOException {
    Content content = new Content(++revision, identity);
    for (int count = 0; count < PATHS.size(); count++) {
      // The other copy may be the only intact one, so it is never the first to be overwritten.
      int index = 1 - latestCopyIndex;
      writeCopy(PATHS.get(index), content);
      latestCopyIndex = index;
    }
  }

  private Optional<Content> readCopy(String path) {
    return ChecksummedContent.readContent(disk, path)
        .map(
            reader -> {
              FormatVersions.requireVersion(path, reader.readVarInt(), FORMAT_VERSION);
              return WireFormat.of(Content.class).read(reader, FormatLevel.V2);
            });
  }

  private void writeCopy(String path, Content content) throws IOException {
    try (DiskFile file = disk.open(path)) {
      int fileSize = Math.toIntExact(file.getSize());
      Bytes encoded =
          ChecksummedContent.encodeContent(
              FORMAT_VERSION,
              Content.class,
              content,
              size -> Math.max(fileSize, (size / BLOCK_BYTES + 1) * BLOCK_BYTES));
      file.write(0, encoded.asByteBuffer());
      file.sync();
    }
  }
}
