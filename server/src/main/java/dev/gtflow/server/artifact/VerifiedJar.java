package dev.gtflow.server.artifact;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * A jar in memory, all of whose entries matched their checksums. The JDK's class loaders check
 * none, and read a file again for each class. Thread-safe.
 */
final class VerifiedJar {
  private static final long MAX_UNCOMPRESSED_BYTES = 512 << 20;

  /** The limit for the entries that the node itself reads into memory. */
  private static final long MAX_LOADED_ENTRY_BYTES = 16 << 20;

  private static final int LOCAL_HEADER_BYTES = 30;
  private static final int END_RECORD_BYTES = 22;
  private static final int END_RECORD_SIGNATURE = 0x06054b50;
  private static final int ENTRY_COUNT_OFFSET = 10;
  private static final int FIRST_MULTI_RELEASE_VERSION = 9;

  /** The bytes are not an intact jar. Another copy may be. */
  static final class DamagedJarException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    DamagedJarException(IOException cause) {
      super(
          "the file is not a jar, or is damaged: "
              + Objects.requireNonNullElse(cause.getCause(), cause).getMessage(),
          cause);
    }
  }

  private final ZipFile archive;
  private final Manifest manifest = new Manifest();

  /** Throws {@link IllegalArgumentException} if {@code content} is damaged or exceeds a limit. */
  VerifiedJar(byte[] content) {
    try {
      archive =
          ZipFile.builder().setSeekableByteChannel(new SeekableInMemoryByteChannel(content)).get();
      long remainingBytes = MAX_UNCOMPRESSED_BYTES;
      List<ZipArchiveEntry> entries = Collections.list(archive.getEntries());
      checkEntryCount(entries.size(), content);
      for (ZipArchiveEntry entry : entries) {
        checkSize(entry, remainingBytes);
        remainingBytes -= entry.getSize();
        if (!hasIntactName(entry, content) || !hasIntactContent(entry)) {
          throw new ZipException(
              "entry \"" + entry.getName() + "\" does not match its header or checksum");
        }
      }
      ZipArchiveEntry manifestEntry = findLastEntry(JarFile.MANIFEST_NAME);
      if (manifestEntry != null) {
        manifest.read(new ByteArrayInputStream(readEntry(manifestEntry)));
      }
    } catch (IOException e) {
      throw new DamagedJarException(e);
    }
  }

  Manifest getManifest() {
    return manifest;
  }

  Stream<String> streamEntryNames() {
    return Collections.list(archive.getEntries()).stream().map(ZipArchiveEntry::getName);
  }

  Optional<ZipArchiveEntry> findEntry(String name) {
    if (Boolean.parseBoolean(
        manifest.getMainAttributes().getValue(Attributes.Name.MULTI_RELEASE))) {
      for (int version = Runtime.version().feature();
          version >= FIRST_MULTI_RELEASE_VERSION;
          version--) {
        ZipArchiveEntry entry = findLastEntry("META-INF/versions/" + version + "/" + name);
        if (entry != null) {
          return Optional.of(entry);
        }
      }
    }
    return Optional.ofNullable(findLastEntry(name))
        .or(() -> Optional.ofNullable(findLastEntry(name + "/")));
  }

  InputStream openEntry(ZipArchiveEntry entry) throws IOException {
    return archive.getInputStream(entry);
  }

  byte[] readEntry(ZipArchiveEntry entry) throws IOException {
    try (InputStream input = openEntry(entry)) {
      return input.readAllBytes();
    }
  }

  /** Of several entries with one name, the JDK takes the last, and the library the first. */
  private @Nullable ZipArchiveEntry findLastEntry(String name) {
    ZipArchiveEntry last = null;
    for (ZipArchiveEntry entry : archive.getEntries(name)) {
      last = entry;
    }
    return last;
  }

  private static void checkSize(ZipArchiveEntry entry, long remainingBytes) {
    String name = entry.getName();
    boolean isLoaded =
        name.endsWith(".class")
            || name.equals(JarFile.MANIFEST_NAME)
            || name.startsWith("META-INF/services/");
    if (entry.getSize() > remainingBytes
        || (isLoaded && entry.getSize() > MAX_LOADED_ENTRY_BYTES)) {
      throw new IllegalArgumentException(
          "the jar's entry \"%s\" has %d bytes uncompressed; the limits are %d for a class, manifest or service list, and %d for all entries"
              .formatted(name, entry.getSize(), MAX_LOADED_ENTRY_BYTES, MAX_UNCOMPRESSED_BYTES));
    }
  }

  /** The library takes a damaged directory entry for the end of the directory. */
  private static void checkEntryCount(int entryCount, byte[] content) throws ZipException {
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int position = content.length - END_RECORD_BYTES;
    while (buffer.getInt(position) != END_RECORD_SIGNATURE) {
      position--;
    }
    int expectedCount = buffer.getChar(position + ENTRY_COUNT_OFFSET);
    if (entryCount < expectedCount) {
      throw new ZipException(
          "its directory has " + entryCount + " of " + expectedCount + " entries");
    }
  }

  /** No checksum covers a name, but the archive stores it twice. */
  private static boolean hasIntactName(ZipArchiveEntry entry, byte[] content) {
    byte[] name = entry.getRawName();
    int start = (int) entry.getLocalHeaderOffset() + LOCAL_HEADER_BYTES;
    return Arrays.equals(name, Arrays.copyOfRange(content, start, start + name.length));
  }

  private boolean hasIntactContent(ZipArchiveEntry entry) throws IOException {
    try (CheckedInputStream input = new CheckedInputStream(openEntry(entry), new CRC32())) {
      return input.skip(entry.getSize() + 1) == entry.getSize()
          && input.getChecksum().getValue() == entry.getCrc();
    }
  }
}
