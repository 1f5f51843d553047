package dev.gtflow.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.system.DurableFiles;
import dev.gtflow.protocol.system.PrivateFiles;
import dev.gtflow.protocol.wire.Bytes;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Objects as files that only their owner can read. */
final class DirectoryStore implements ObjectStore {
  private final Path root;

  DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String directory, String name, Bytes content) throws IOException {
    Path parent = root.resolve(directory).toAbsolutePath();
    createDirectory(parent);
    try {
      writeFile(parent, name, content);
    } catch (NoSuchFileException e) {
      // Another backup's --keep has taken the temporary file for a leftover.
      writeFile(parent, name, content);
    }
  }

  private static void writeFile(Path parent, String name, Bytes content) throws IOException {
    // Equal chunks may be written at the same time, so each write has its own temporary file.
    Path temporary = Files.createTempFile(parent, name + "-", ".tmp");
    try (FileChannel file = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
      for (ByteBuffer buffer = content.asByteBuffer(); buffer.hasRemaining(); ) {
        file.write(buffer);
      }
      file.force(true);
      DurableFiles.moveFile(temporary, parent.resolve(name));
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  @Override
  public Bytes getObject(String directory, String name) throws IOException {
    Path file = root.resolve(directory).resolve(name);
    try {
      return Bytes.wrap(Files.readAllBytes(file));
    } catch (IOException e) {
      // A failed read does not name its file.
      throw e instanceof FileSystemException
          ? e
          : new FileSystemException(file.toString(), null, e.getMessage());
    }
  }

  @Override
  public Map<String, Long> listObjects(String directory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(Path::toFile).collect(Collectors.toMap(File::getName, File::length));
    } catch (NoSuchFileException e) {
      return Map.of();
    }
  }

  @Override
  public void deleteObject(String directory, String name) throws IOException {
    DurableFiles.deleteFile(root.resolve(directory).resolve(name));
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectory(requireNonNull(directory.getParent()));
      PrivateFiles.createDirectories(directory);
      DurableFiles.syncParent(directory);
    }
  }
}
