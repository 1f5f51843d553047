package dev.gtflow.connectors.iceberg;

import static java.util.Objects.requireNonNull;

import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.BaseMetastoreCatalog;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of {@code type=hadoop}, on a directory or S3. It has the layout of Iceberg's
 * HadoopCatalog, which commits by a rename that can overwrite another process's commit there.
 */
public final class FileCatalog extends BaseMetastoreCatalog {
  private String warehouse = "";
  private @Nullable FileIO files;

  @Override
  public void initialize(String name, Map<String, String> properties) {
    String location = properties.getOrDefault(CatalogProperties.WAREHOUSE_LOCATION, "");
    Optional<Path> directory = WarehouseFileIO.findLocalPath(location);
    if (location.isEmpty() || (directory.isEmpty() && !location.matches("s3[an]?://[^/].*"))) {
      throw new ConnectorException(
          "the catalog property warehouse is \"%s\", but must be a directory or s3://BUCKET/PREFIX"
              .formatted(location));
    }
    warehouse =
        LocationUtil.stripTrailingSlash(
            directory.map(path -> path.toAbsolutePath().normalize().toString()).orElse(location));
    files = directory.isPresent() ? new WarehouseFileIO() : new S3FileIO();
    files.initialize(properties);
  }

  @Override
  protected TableOperations newTableOps(TableIdentifier identifier) {
    return new FileTableOperations(requireNonNull(files), defaultWarehouseLocation(identifier));
  }

  @Override
  protected String defaultWarehouseLocation(TableIdentifier identifier) {
    return String.join(
        "/", warehouse, String.join("/", identifier.namespace().levels()), identifier.name());
  }

  @Override
  public List<TableIdentifier> listTables(Namespace namespace) {
    throw new UnsupportedOperationException("the connectors do not list tables");
  }

  @Override
  public boolean dropTable(TableIdentifier identifier, boolean purge) {
    throw new UnsupportedOperationException("the connectors do not drop tables");
  }

  @Override
  public void renameTable(TableIdentifier from, TableIdentifier to) {
    throw new UnsupportedOperationException("the connectors do not rename tables");
  }

  @Override
  public void close() throws IOException {
    requireNonNull(files).close();
    super.close();
  }
}
