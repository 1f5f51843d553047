package dev.gtflow.connectors.iceberg;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.gtflow.connectors.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;

/** Reads a table with PyIceberg, which .ci/run installs. */
final class IndependentReader {
  private static final String PYTHON = System.getenv().getOrDefault("GTFLOW_PYICEBERG_PYTHON", "");

  private IndependentReader() {}

  /**
   * Returns the matching rows as JSON, by position. Without PyIceberg, it ends the test as skipped.
   */
  static List<String> readRows(
      Path directory, Table table, String filter, Map<String, String> properties) throws Exception {
    assumeTrue(
        Files.isRegularFile(Path.of(PYTHON)),
        "GTFLOW_PYICEBERG_PYTHON names no Python with PyIceberg");
    TableOperations operations = ((HasTableOperations) table).operations();
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "AWS_EC2_METADATA_DISABLED=true",
                PYTHON,
                "-W",
                "ignore",
                Path.of(IndependentReader.class.getResource("/read_iceberg_table.py").toURI())
                    .toString(),
                operations.refresh().metadataFileLocation(),
                filter));
    properties.forEach((name, value) -> command.add(name + "=" + value));
    return ChildProcess.startCommand(directory, command).awaitExit(0).lines().toList();
  }
}
