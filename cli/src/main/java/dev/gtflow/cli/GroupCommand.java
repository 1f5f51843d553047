package dev.gtflow.cli;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.GroupStart;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.group.GroupSummary;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that manage reader groups. */
@Command(
    name = "group",
    description = "Lists, resets and deletes the reader groups of read --group.",
    synopsisSubcommandLabel = "COMMAND")
final class GroupCommand {
  @Spec private CommandSpec command;

  /** The arguments that name one group. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "JOB")
    private String jobName = "";

    @Parameters(index = "1", paramLabel = "SINK")
    private String sinkName = "";

    @Parameters(index = "2", paramLabel = "GROUP")
    private String groupName = "";
  }

  @Command(name = "list", description = "Prints each group's members and unread records.")
  void listGroups(
      @Parameters(index = "0", paramLabel = "JOB") String jobName,
      @Parameters(
              index = "1",
              paramLabel = "SINK",
              arity = "0..1",
              description = "Default: all sinks.")
          @Nullable String sinkName,
      @Mixin ClientOptions options)
      throws IOException {
    try (GtflowClient client = GtflowClient.connect(options.loadConfig())) {
      List<String> sinkNames =
          sinkName != null
              ? List.of(sinkName)
              : client.describeEndpoints(jobName).sinks().stream()
                  .map(JobEndpoints.Endpoint::name)
                  .toList();
      printGroups(
          sinkNames.stream().flatMap(name -> client.listGroups(jobName, name).stream()).toList(),
          command.commandLine().getOut());
    }
  }

  @Command(name = "reset", description = "Creates a group, or moves one that has no members.")
  void resetGroup(
      @Mixin Target target,
      @Option(
              names = "--to",
              paramLabel = "POSITION",
              required = true,
              description = "start, end, or a commit time such as 2027-01-31T00:00:00Z.")
          String position,
      @Mixin ClientOptions options)
      throws IOException {
    GroupStart start;
    try {
      start = GroupStart.parse(position);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), "--to " + e.getMessage(), e);
    }
    try (GtflowClient client = GtflowClient.connect(options.loadConfig())) {
      client.resetGroup(target.jobName, target.sinkName, target.groupName, start);
    }
  }

  @Command(name = "delete", description = "Deletes the position of a group that has no members.")
  void deleteGroup(@Mixin Target target, @Mixin ClientOptions options) throws IOException {
    try (GtflowClient client = GtflowClient.connect(options.loadConfig())) {
      client.deleteGroup(target.jobName, target.sinkName, target.groupName);
    }
  }

  static void printGroups(List<GroupSummary> groups, PrintWriter output) {
    TextTable table = new TextTable("SINK", "GROUP", "MEMBERS", "LAG (RECORDS)", "WARNING");
    groups.forEach(
        group ->
            table.addRow(
                group.sink(),
                group.name(),
                group.members(),
                group.lagRecords(),
                group.trimmed() ? "unread records were deleted; reset the group" : ""));
    table.printRows(output);
  }
}
