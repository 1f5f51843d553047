package dev.gtflow.cli;

import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that manage deployed jobs. */
@Command(
    name = "job",
    description = "Lists, stops, resumes, upgrades, repartitions and deletes jobs.",
    synopsisSubcommandLabel = "COMMAND")
final class JobCommand {
  @Spec private CommandSpec command;

  @Command(name = "list", description = "Prints each job's name, state and task count.")
  void listJobs(@Mixin ClientOptions client) throws IOException {
    TextTable table = new TextTable("JOB", "STATE", "TASKS", "STALL");
    for (JobSummary job : client.callAdmin(AdminClient::getStatus).jobs()) {
      table.addRow(
          job.name(), job.state(), job.tasks().size(), Objects.toString(job.stallCause(), ""));
    }
    table.printRows(command.commandLine().getOut());
  }

  @Command(name = "stop", description = "Stops processing. State is kept, and sinks stay readable.")
  void stopJob(@Parameters(paramLabel = "JOB") String name, @Mixin ClientOptions client)
      throws IOException {
    changeJob(client, name, ChangeJob.Action.STOP, "stopped");
  }

  @Command(
      name = "resume",
      description =
          "Runs a stopped job, or restarts suspended and stalled tasks from their checkpoints.")
  void resumeJob(@Parameters(paramLabel = "JOB") String name, @Mixin ClientOptions client)
      throws IOException {
    changeJob(client, name, ChangeJob.Action.RESUME, "running");
  }

  @Command(
      name = "upgrade",
      description = "Replaces a job's code, and keeps its state, parameters and retention.")
  void upgradeJob(
      @Mixin JarOptions jar,
      @Option(names = "--name", required = true, paramLabel = "JOB") String name,
      @Option(names = "--reset", description = "Drops the deployed parameters and retention.")
          boolean isReset,
      @Mixin RetentionOptions retention,
      @Mixin ClientOptions client)
      throws IOException {
    Bytes content = jar.readJar();
    UpgradeOptions options =
        new UpgradeOptions(jar.getParameters(), retention.getRetentionMillis(), isReset);
    client.callAdmin(admin -> admin.upgradeJob(name, content, options));
    command.commandLine().getErr().println("Job " + name + " is upgraded.");
  }

  @Command(
      name = "repartition",
      description = "Changes partition counts, and keeps the state. Fused stages change together.")
  void repartitionJob(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin PartitionOptions partitions,
      @Mixin ClientOptions client)
      throws IOException {
    if (partitions.findDefaultCount().isEmpty() && partitions.getStageCounts().isEmpty()) {
      throw new ParameterException(
          command.subcommands().get("repartition"), "repartition needs --partitions");
    }
    client.callAdmin(
        admin ->
            admin.repartitionJob(name, partitions.findDefaultCount(), partitions.getStageCounts()));
    command.commandLine().getErr().println("Job " + name + " is repartitioned.");
  }

  @Command(
      name = "delete",
      description = "Deletes a job with its state and its sinks' records. This cannot be undone.")
  void deleteJob(@Parameters(paramLabel = "JOB") String name, @Mixin ClientOptions client)
      throws IOException {
    changeJob(client, name, ChangeJob.Action.DELETE, "deleted");
  }

  private void changeJob(ClientOptions client, String name, ChangeJob.Action action, String outcome)
      throws IOException {
    client.callAdmin(admin -> admin.changeJob(name, action));
    command.commandLine().getErr().println("Job " + name + " is " + outcome + ".");
  }
}
