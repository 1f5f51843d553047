package dev.gtflow.connectors.iceberg;

import java.nio.file.Path;
import java.util.Optional;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.ResolvingFileIO;

/**
 * Iceberg's default file access, except that a local file is durable once it is closed. Hadoop's
 * local file system does not sync, so a power loss could destroy records that were already trimmed.
 */
public final class WarehouseFileIO extends ResolvingFileIO {
  /** Returns the path of a location, unless that is in an object store. */
  static Optional<Path> findLocalPath(String location) {
    // Iceberg's locations are not URIs: a percent sign is part of the name.
    String path = location.replaceFirst("^file:/*", "/");
    return path.contains("://") ? Optional.empty() : Optional.of(Path.of(path));
  }

  @Override
  public InputFile newInputFile(String location) {
    return findLocalPath(location)
        .<InputFile>map(path -> new LocalFile(location, path))
        .orElseGet(() -> super.newInputFile(location));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return findLocalPath(location).isPresent()
        ? newInputFile(location)
        : super.newInputFile(location, length);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return findLocalPath(location)
        .<OutputFile>map(path -> new LocalFile(location, path))
        .orElseGet(() -> super.newOutputFile(location));
  }

  @Override
  public void deleteFile(String location) {
    findLocalPath(location)
        .ifPresentOrElse(
            path -> new LocalFile(location, path).deleteFile(), () -> super.deleteFile(location));
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    locations.forEach(this::deleteFile);
  }
}
