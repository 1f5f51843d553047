package dev.gtflow.cli.records;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Deletes the records of a sink that a reader has passed. */
@Command(name = "trim", description = "Deletes a sink's records before a cursor.")
public final class TrimCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SINK")
  private String sinkName;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      required = true,
      description = "A cursor file written by read. Repeat it for readers of different partitions.")
  private List<Path> cursorPaths;

  @Override
  public Integer call() throws IOException {
    List<Cursor> cursors = new ArrayList<>();
    for (Path path : cursorPaths) {
      cursors.add(new CursorFile(path).readCursor());
    }
    try (GtflowClient client = GtflowClient.connect(clientOptions.loadConfig())) {
      client.trimSink(jobName, sinkName, cursors);
    }
    return 0;
  }
}
