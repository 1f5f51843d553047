package dev.gtflow.cli;

import dev.gtflow.cli.backup.BackupCommand;
import dev.gtflow.cli.backup.BackupsCommand;
import dev.gtflow.cli.backup.RestoreCommand;
import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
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
    description =
        "Lists, stops, resumes, upgrades, repartitions, backs up, restores and deletes jobs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {BackupCommand.class, BackupsCommand.class, RestoreCommand.class})
final class JobCommand {
  @Spec private CommandSpec command;

  @Command(name = "list", description = "Prints each job's name, state and task count.")
  void listJobs(@Mixin ClientOptions client) throws IOException {
    TextTable table = new TextTable("JOB", "STATE", "TASKS", "STALL");
    for (JobSummary job : client.callAdmin(AdminClient::listJobs)) {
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
      description =
          "Changes a job's code, parameters, retention or latency, and keeps the rest and its state.")
  void upgradeJob(
      @Mixin JarOptions jar,
      @Option(names = "--name", required = true, paramLabel = "JOB") String name,
      @Option(
              names = "--reset",
              description = "Drops the deployed parameters, retention and latency.")
          boolean isReset,
      @Option(names = "--dry-run", description = "Checks the upgrade, and changes nothing.")
          boolean isDryRun,
      @Option(
              names = "--allow-data-loss",
              description =
                  "Allows a shorter retention, and the removal of state, fields and sinks.")
          boolean allowsDataLoss,
      @Option(
              names = "--allow-mixed-versions",
              description = "Passes the records of channels that cannot drain to the new code.")
          boolean allowsMixedVersions,
      @Option(
              names = "--allow-regrouping",
              description =
                  "Allows other key selectors and windows. Stored state stays where it is.")
          boolean allowsRegrouping,
      @Option(
              names = "--keys-unchanged",
              description =
                  "States that no key with state changes, where samples cannot show that.")
          boolean areKeysUnchanged,
      @Option(
              names = "--rename",
              paramLabel = "OLD=NEW",
              description = "The new name of STAGE, STAGE/STATE, Record.field or Enum.CONSTANT.")
          @Nullable List<String> renames,
      @Option(
              names = "--default",
              paramLabel = "Record.field=VALUE",
              description = "The value of an added field in existing state and records.")
          @Nullable List<String> defaults,
      @Mixin RetentionOptions retention,
      @Mixin LatencyOption latency,
      @Mixin ClientOptions client)
      throws IOException {
    UpgradeOptions options =
        new UpgradeOptions(
            jar.getParameters(),
            retention.getRetentionMillis(),
            isReset,
            allowsDataLoss,
            allowsMixedVersions,
            isDryRun,
            parseRules("--rename", renames),
            parseRules("--default", defaults));
    options = latency.findMillis().map(options::withLatencyMillis).orElse(options);
    if (!jar.hasJar()
        && !isReset
        && options.parameters().isEmpty()
        && options.retentionMillis().isEmpty()
        && options.latencyMillis().isEmpty()) {
      throw new ParameterException(
          command.subcommands().get("upgrade"),
          "upgrade needs JAR, --param, --retention, --latency or --reset");
    }
    if (allowsRegrouping) {
      options = options.withRegrouping();
    } else if (areKeysUnchanged) {
      options = options.withUnchangedKeys();
    }
    Optional<Bytes> content = jar.hasJar() ? Optional.of(jar.readJar()) : Optional.empty();
    try {
      requestUpgrade(client, name, content, options);
    } catch (CompletionException e) {
      if (isDryRun || !confirmDataLoss(RequestException.from(e))) {
        throw e;
      }
      requestUpgrade(client, name, content, options.withDataLoss());
    }
    command
        .commandLine()
        .getErr()
        .println(
            "Job "
                + name
                + (isDryRun ? " accepts this upgrade; nothing was changed." : " is upgraded."));
  }

  @Command(name = "abort", description = "Cancels an unfinished upgrade or repartitioning.")
  void abortChange(@Parameters(paramLabel = "JOB") String name, @Mixin ClientOptions client)
      throws IOException {
    changeJob(client, name, ChangeJob.Action.ABORT, "unchanged");
  }

  @Command(
      name = "repartition",
      description = "Changes partition counts, and keeps the state. Fused stages change together.")
  void repartitionJob(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin PartitionOptions partitions,
      @Mixin ClientOptions client)
      throws IOException {
    if (partitions.isAutomatic()) {
      client.callAdmin(admin -> admin.enableAutomaticPartitions(name));
      command.commandLine().getErr().println("The partitions of job " + name + " follow its load.");
      return;
    }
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

  private Map<String, String> parseRules(String optionName, @Nullable List<String> arguments) {
    return arguments == null
        ? Map.of()
        : OptionMap.parseEntries(command, optionName, arguments, (name, value) -> value);
  }

  private static void requestUpgrade(
      ClientOptions client, String name, Optional<Bytes> jar, UpgradeOptions options)
      throws IOException {
    client.callAdmin(
        admin ->
            jar.isPresent()
                ? admin.upgradeJob(name, jar.get(), options)
                : admin.upgradeJob(name, options));
  }

  private static boolean confirmDataLoss(RequestException refusal) {
    return Optional.ofNullable(System.console())
        .filter(console -> refusal.getCode().equals(AdminErrors.DATA_LOSS))
        .map(
            console -> console.readLine("%s%nType \"yes\" to allow it now: ", refusal.getMessage()))
        .filter(answer -> answer.strip().equalsIgnoreCase("yes"))
        .isPresent();
  }

  private void changeJob(ClientOptions client, String name, ChangeJob.Action action, String outcome)
      throws IOException {
    client.callAdmin(admin -> admin.changeJob(name, action));
    command.commandLine().getErr().println("Job " + name + " is " + outcome + ".");
  }
}
