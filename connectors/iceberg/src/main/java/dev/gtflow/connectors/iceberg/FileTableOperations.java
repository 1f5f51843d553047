package dev.gtflow.connectors.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;

/** Commits version N of a table by creating {@code metadata/vN.metadata.json} exclusively. */
final class FileTableOperations implements TableOperations {
  private static final Pattern VERSION_FILE =
      Pattern.compile("(?:.*/)?v(\\d{1,18})\\.metadata\\.json");
  private static final String HINT_FILE = "version-hint.text";

  private final FileIO files;
  private final String location;
  private @Nullable TableMetadata metadata;
  private long version;
  private boolean isStoreVerified;

  FileTableOperations(FileIO files, String location) {
    this.files = files;
    this.location = location;
  }

  @Override
  public @Nullable TableMetadata current() {
    return metadata == null ? refresh() : metadata;
  }

  @Override
  public @Nullable TableMetadata refresh() {
    version = listVersions().stream().max(Long::compare).orElse(0L);
    metadata = version == 0 ? null : TableMetadataParser.read(files, locateVersion(version));
    return metadata;
  }

  @Override
  public void commit(@Nullable TableMetadata base, TableMetadata updated) {
    if (!Objects.equals(base, current())) {
      throw new CommitFailedException("the metadata of %s is stale", location);
    }
    long newVersion = version + 1;
    String file = locateVersion(newVersion);
    byte[] content = TableMetadataParser.toJson(updated).getBytes(UTF_8);
    verifyStore();
    metadata = null;
    // After any other exception, Iceberg would delete the manifests of a commit that may exist.
    try {
      // The S3 client repeats a request whose response was lost, and so can conflict with itself.
      if (!createExclusively(file, content) && !Arrays.equals(content, readFile(file))) {
        throw new CommitFailedException("another process has committed %s", file);
      }
      // Old versions are deleted, so a process that was paused can create one of them again. The
      // highest is never deleted.
      List<Long> versions = listVersions();
      if (Collections.max(versions) != newVersion) {
        throw new IOException("another process has committed a version after " + file);
      }
      writeHint(newVersion);
      deleteOldVersions(versions, newVersion, updated);
    } catch (CommitFailedException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new CommitStateUnknownException(e);
    }
  }

  @Override
  public FileIO io() {
    return files;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return location + "/metadata/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    TableMetadata table = current();
    return LocationProviders.locationsFor(location, table == null ? Map.of() : table.properties());
  }

  private String locateVersion(long number) {
    return metadataFileLocation("v" + number + ".metadata.json");
  }

  private void verifyStore() {
    if (!isStoreVerified) {
      String probe = metadataFileLocation("probe-" + UUID.randomUUID());
      byte[] content = {1};
      try {
        createExclusively(probe, content);
        boolean isOverwritten = createExclusively(probe, content);
        files.deleteFile(probe);
        if (isOverwritten) {
          throw new ConnectorException(
              "the store of %s ignores If-None-Match, so commits could overwrite each other; use a catalog of type jdbc or rest"
                  .formatted(location));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      isStoreVerified = true;
    }
  }

  /** Creates a complete file, or returns false if one exists. */
  private boolean createExclusively(String file, byte[] content) throws IOException {
    if (files instanceof S3FileIO store) {
      String[] parts = file.split("/", 4);
      try {
        store
            .client()
            .putObject(
                request -> request.bucket(parts[2]).key(parts[3]).ifNoneMatch("*"),
                RequestBody.fromBytes(content));
        return true;
      } catch (SdkServiceException e) {
        if (e.statusCode() != 412) {
          throw e;
        }
        return false;
      }
    }
    LocalFile temporary = writeTemporaryFile(content);
    try {
      Files.createLink(Path.of(file), temporary.path());
      LocalFile.syncDirectory(temporary.getDirectory());
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    } finally {
      temporary.deleteFile();
    }
  }

  /** Other readers find the current version through this file. */
  private void writeHint(long number) throws IOException {
    byte[] content = Long.toString(number).getBytes(UTF_8);
    String file = metadataFileLocation(HINT_FILE);
    if (files instanceof S3FileIO) {
      writeFile(files.newOutputFile(file), content);
    } else {
      Files.move(writeTemporaryFile(content).path(), Path.of(file), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private LocalFile writeTemporaryFile(byte[] content) throws IOException {
    String file = metadataFileLocation(UUID.randomUUID() + ".tmp");
    LocalFile temporary = new LocalFile(file, Path.of(file));
    writeFile(temporary, content);
    return temporary;
  }

  private static void writeFile(OutputFile file, byte[] content) throws IOException {
    try (OutputStream output = file.createOrOverwrite()) {
      output.write(content);
    }
  }

  private byte[] readFile(String file) throws IOException {
    try (InputStream input = files.newInputFile(file).newStream()) {
      return input.readAllBytes();
    }
  }

  private void deleteOldVersions(List<Long> versions, long newest, TableMetadata table) {
    if (table.propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false)) {
      int retainedCount =
          table.propertyAsInt(
              TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
              TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT);
      versions.stream()
          .filter(number -> number < newest - Math.max(1, retainedCount))
          .forEach(number -> files.deleteFile(locateVersion(number)));
    }
  }

  private List<Long> listVersions() {
    List<String> names = new ArrayList<>();
    if (files instanceof S3FileIO store) {
      store.listPrefix(metadataFileLocation("v")).forEach(file -> names.add(file.location()));
    } else {
      try (Stream<Path> paths = Files.list(Path.of(metadataFileLocation("")))) {
        paths.forEach(path -> names.add(path.toString()));
      } catch (NoSuchFileException e) {
        return List.of();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return names.stream()
        .map(VERSION_FILE::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.valueOf(name.group(1)))
        .toList();
  }
}
