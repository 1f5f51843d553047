package dev.gtflow.bench;

import dev.gtflow.client.config.CommandArguments;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code gtflow bench} and {@code gtflow demo}. */
@Command(
    name = "gtflow",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class BenchMain {
  private BenchMain() {}

  public static void main(String[] arguments) {
    CommandArguments.exitIfUndecodable(arguments);
    System.exit(runCommand(arguments));
  }

  /** Runs a command line, and returns its exit code. */
  public static int runCommand(String... arguments) {
    return new CommandLine(new BenchMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setExecutionExceptionHandler(
            (exception, command, parseResult) -> {
              boolean isWrapper =
                  exception instanceof CompletionException
                      || exception instanceof ExecutionException;
              command.getErr().println("gtflow: " + (isWrapper ? exception.getCause() : exception));
              return exception instanceof IllegalArgumentException
                  ? CommandLine.ExitCode.USAGE
                  : CommandLine.ExitCode.SOFTWARE;
            })
        .execute(arguments);
  }

  /** Returns the fleet job's jar in the checkout or distribution at {@code homeDirectory}. */
  public static Path resolveFleetJar(String homeDirectory) {
    return Path.of(homeDirectory, "examples", "fleet", "target", "fleet.jar");
  }
}
