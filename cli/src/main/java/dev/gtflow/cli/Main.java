package dev.gtflow.cli;

import dev.gtflow.cli.records.ProducersCommand;
import dev.gtflow.cli.records.ReadCommand;
import dev.gtflow.cli.records.RetireProducerCommand;
import dev.gtflow.cli.records.SalvageCommand;
import dev.gtflow.cli.records.SendCommand;
import dev.gtflow.cli.records.SendExit;
import dev.gtflow.cli.records.TrimCommand;
import dev.gtflow.client.config.CommandArguments;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The gtflow command. */
@Command(
    name = "gtflow",
    versionProvider = Main.VersionProvider.class,
    description = "Runs dataflow jobs whose channels declare their ordering and delivery.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.class,
      NodeCommand.class,
      CheckCommand.class,
      DeployCommand.class,
      JobCommand.class,
      SendCommand.class,
      FlushCommand.class,
      ReadCommand.class,
      GroupCommand.class,
      StatusCommand.class,
      StateCommand.class,
      TokenCommand.class,
      TrimCommand.class,
      SalvageCommand.class,
      ProducersCommand.class,
      RetireProducerCommand.class
    },
    footer = {
      "",
      "More commands, each with its own --help:",
      "  demo, bench      Run the fleet job under load, and check every record.",
      "  kafka-source, kafka-sink, postgresql-sink, iceberg-source, iceberg-sink",
      "",
      "Exit codes: 0 success, 1 failure, 2 bad usage, 3 job or upgrade rejected."
    })
public final class Main {
  static final int EXIT_JOB_REJECTED = 3;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Prints this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Prints the version.")
  boolean isVersionRequested;

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"gtflow " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    CommandArguments.exitIfUndecodable(arguments);
    SendExit.installShutdownHook();
    System.exit(createCommandLine().execute(arguments));
  }

  /** Creates the parser, whose {@code execute} method returns the exit code. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> reportFailure(failure, command.getErr()));
  }

  private static int reportFailure(Throwable failure, PrintWriter errors) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof UncheckedIOException)) {
      return reportFailure(cause, errors);
    }
    if (failure instanceof NoSuchFileException) {
      errors.println("gtflow: no such file: " + failure.getMessage());
    } else if (failure instanceof AccessDeniedException) {
      errors.println("gtflow: permission denied: " + failure.getMessage());
    } else if (failure instanceof FileAlreadyExistsException) {
      errors.println("gtflow: a file already exists: " + failure.getMessage());
    } else if (failure instanceof RequestException
        || failure instanceof IOException
        || failure instanceof IllegalArgumentException) {
      errors.println("gtflow: " + failure.getMessage());
    } else {
      failure.printStackTrace(errors);
    }
    boolean isRejection =
        List.of(AdminErrors.JOB_REJECTED, AdminErrors.DATA_LOSS)
            .contains(RequestException.from(failure).getCode());
    return isRejection ? EXIT_JOB_REJECTED : CommandLine.ExitCode.SOFTWARE;
  }
}
