package dev.gtflow.connectors.iceberg;

import dev.gtflow.connectors.common.ConnectorCommand;
import java.util.List;

/** The entry point of the commands iceberg-sink and iceberg-source. */
public final class IcebergMain {
  private IcebergMain() {}

  public static void main(String[] arguments) {
    // The libraries log each scan and commit, and a stack trace for failures that are retried.
    for (String library : List.of("org.apache", "software.amazon")) {
      System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log." + library, "error");
    }
    ConnectorCommand.runCommand(arguments, new IcebergSinkCommand(), new IcebergSourceCommand());
  }
}
