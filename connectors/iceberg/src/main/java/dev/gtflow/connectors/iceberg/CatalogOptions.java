package dev.gtflow.connectors.iceberg;

import dev.gtflow.connectors.common.ConnectorCommand;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.net.RequestException;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLHandshakeException;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.ServiceFailureException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import picocli.CommandLine.Option;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;

/** The options that name a table, and the session with its catalog. */
final class CatalogOptions {
  private static final String DEFAULT_CATALOG_NAME = "default";

  @Option(
      names = "--catalog-config",
      required = true,
      paramLabel = "FILE",
      description = "Iceberg's catalog properties, such as type, uri and warehouse.")
  private Path configFile;

  @Option(
      names = "--table",
      required = true,
      paramLabel = "NAMESPACE.TABLE",
      description = "The table.")
  private String tableName;

  /** Work on a table of an open catalog. */
  interface Session {
    void useTable(Catalog catalog, TableIdentifier identifier);
  }

  /** Runs {@code session}, and converts the failures of the libraries into those of a connector. */
  void runSession(Session session) throws IOException {
    Map<String, String> properties = new HashMap<>();
    ConnectorCommand.loadProperties(configFile)
        .forEach((name, value) -> properties.put(name.toString(), value.toString().strip()));
    if (!tableName.matches("[^./]+(\\.[^./]+)+")) {
      throw new ConnectorException("--table \"" + tableName + "\" must be NAMESPACE.TABLE");
    }
    try {
      Catalog catalog = openCatalog(properties);
      try {
        session.useTable(catalog, TableIdentifier.parse(tableName));
      } finally {
        if (catalog instanceof Closeable closeable) {
          closeable.close();
        }
      }
    } catch (RuntimeException | IOException e) {
      throw convertFailure(e);
    }
  }

  static Catalog openCatalog(Map<String, String> configured) {
    Map<String, String> properties = new HashMap<>(configured);
    properties.putIfAbsent("http-client.type", "urlconnection");
    if (properties.containsKey("s3.endpoint")) {
      // Some S3-compatible stores refuse the trailing checksum of a chunked upload.
      properties.putIfAbsent("s3.chunked-encoding-enabled", "false");
    }
    properties.remove(CatalogProperties.FILE_IO_IMPL, "org.apache.iceberg.hadoop.HadoopFileIO");
    properties.putIfAbsent(CatalogProperties.FILE_IO_IMPL, WarehouseFileIO.class.getName());
    properties.remove(CatalogProperties.CATALOG_IMPL, CatalogUtil.ICEBERG_CATALOG_HADOOP);
    if (!properties.containsKey(CatalogProperties.CATALOG_IMPL)) {
      String type = properties.getOrDefault("type", properties.containsKey("uri") ? "" : "hadoop");
      switch (type.toLowerCase(Locale.ROOT)) {
        case "hadoop" -> {
          properties.remove("type");
          properties.put(CatalogProperties.CATALOG_IMPL, FileCatalog.class.getName());
        }
        case "jdbc", "rest" -> {}
        default ->
            throw new ConnectorException(
                "the catalog property type is \"" + type + "\", but must be hadoop, jdbc or rest");
      }
    }
    return CatalogUtil.buildIcebergCatalog(
        properties.getOrDefault("name", DEFAULT_CATALOG_NAME), properties, null);
  }

  private RuntimeException convertFailure(Exception failure) {
    Set<String> messages = new LinkedHashSet<>();
    ConnectorException.Kind kind = ConnectorException.Kind.PERMANENT;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ConnectorException || cause instanceof RequestException) {
        return (RuntimeException) cause;
      }
      if (isTransient(cause)) {
        kind = ConnectorException.Kind.TRANSIENT;
      } else if (cause instanceof NotFoundException && kind == ConnectorException.Kind.PERMANENT) {
        // Another process may have compacted the file, and then expired its snapshot.
        kind = ConnectorException.Kind.UNCERTAIN;
      }
      if (!(cause instanceof CompletionException)) {
        messages.add(cause.getClass().getSimpleName() + ": " + cause.getMessage());
      }
    }
    return new ConnectorException(
        "table " + tableName + ": " + String.join("; caused by ", messages), failure, kind);
  }

  private static boolean isTransient(Throwable cause) {
    if (cause instanceof SdkServiceException response) {
      return response.statusCode() >= 500 || response.isThrottlingException();
    }
    if (cause instanceof SQLException failure) {
      // The classes of lost connections, deadlocks, exhausted resources and restarts.
      return Objects.toString(failure.getSQLState()).matches("(08|40|53|57).*")
          || Objects.toString(failure.getMessage()).contains("SQLITE_BUSY");
    }
    return cause instanceof CommitFailedException
        || cause instanceof CommitStateUnknownException
        || cause instanceof AlreadyExistsException
        || cause instanceof ServiceUnavailableException
        || cause instanceof ServiceFailureException
        || cause instanceof SocketException
        || cause instanceof SocketTimeoutException
        || cause instanceof UnknownHostException
        || cause.getClass().getSimpleName().equals("NoHttpResponseException")
        || (cause instanceof SdkClientException
            && cause.getCause() instanceof IOException
            && !(cause.getCause() instanceof SSLHandshakeException));
  }
}
