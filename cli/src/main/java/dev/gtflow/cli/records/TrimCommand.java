package dev.gtflow.cli.records;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Deletes the records of a sink that a reader has passed. */
@Command(name = "trim", description = "Deletes a sink's records before a cursor.")
public final class TrimCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SINK")
  private String sinkName;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "A cursor file written by read. Repeat it for readers of different partitions.")
  private List<Path> cursorPaths = new ArrayList<>();

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "A reader group, in place of cursor files.")
  private @Nullable String groupName;

  @Override
  public Integer call() throws IOException {
    if (cursorPaths.isEmpty() == (groupName == null)) {
      throw new ParameterException(command.commandLine(), "trim needs either --cursor or --group");
    }
    List<Cursor> cursors = new ArrayList<>();
    for (Path path : cursorPaths) {
      cursors.add(new CursorFile(path).readCursor());
    }
    try (GtflowClient client = GtflowClient.connect(clientOptions.loadConfig())) {
      client.trimSink(
          jobName,
          sinkName,
          groupName == null ? cursors : client.listGroupCursors(jobName, sinkName, groupName));
    }
    return 0;
  }
}
