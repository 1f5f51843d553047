package dev.gtflow.connectors.common;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.config.CommandArguments;
import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * A command that copies records between a job and an external system. After a retryable failure it
 * starts again from its saved position, exactly as a new process would.
 */
public abstract class ConnectorCommand implements Callable<Integer> {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration UNCERTAIN_FAILURE_TIMEOUT = Duration.ofSeconds(30);

  /** When the present series of uncertain failures began. */
  private OptionalLong firstFailureNanos = OptionalLong.empty();

  @Parameters(index = "0", paramLabel = "JOB", description = "The job's name.")
  protected String jobName;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description =
          "Identifies the saved position. A new instance with the same name continues from it, and fences the old one.")
  protected String connectorName;

  @Option(
      names = "--until-end",
      description = "Exits after the records that exist now, instead of following.")
  protected boolean isBounded;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      defaultValue = "${env:GTFLOW_CONFIG}",
      description = "The client configuration. Default: the environment variable GTFLOW_CONFIG.")
  private Path configFile;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean isHelpRequested;

  /** Runs the one of {@code commands} that the first argument names, and exits. */
  public static void runCommand(String[] arguments, ConnectorCommand... commands) {
    CommandArguments.exitIfUndecodable(arguments);
    CommandLine parser = new CommandLine(CommandLine.Model.CommandSpec.create().name("gtflow"));
    Stream.of(commands).forEach(parser::addSubcommand);
    System.exit(parser.setExpandAtFiles(false).execute(arguments));
  }

  @Override
  public final Integer call() throws InterruptedException {
    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      while (!attemptCopy(client)) {
        Thread.sleep(RETRY_DELAY.toMillis());
      }
      return CommandLine.ExitCode.OK;
    } catch (IOException e) {
      System.err.println("gtflow: cannot read a configuration file: " + e);
    } catch (ConnectorException | RequestException | IllegalArgumentException e) {
      System.err.println("gtflow: " + e.getMessage());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Connects, loads the saved position, and copies records until the end or a failure. */
  protected abstract void copyRecords(GtflowClient client) throws IOException;

  /** Reads the external system's client properties; none if {@code file} is null. */
  public static Properties loadProperties(@Nullable Path file) throws IOException {
    Properties properties = new Properties();
    if (file != null) {
      properties.load(new StringReader(ConfigFile.readText(file)));
    }
    return properties;
  }

  /** Restarts the timeout of uncertain failures. */
  protected final void recordProgress() {
    firstFailureNanos = OptionalLong.empty();
  }

  private boolean shouldRetry(RuntimeException exception) {
    if (!(exception instanceof ConnectorException failure)) {
      return RequestException.from(exception).isTransient();
    }
    if (failure.getKind() != ConnectorException.Kind.UNCERTAIN) {
      firstFailureNanos = OptionalLong.empty();
      return failure.getKind() == ConnectorException.Kind.TRANSIENT;
    }
    firstFailureNanos = OptionalLong.of(firstFailureNanos.orElseGet(System::nanoTime));
    return System.nanoTime() - firstFailureNanos.getAsLong() < UNCERTAIN_FAILURE_TIMEOUT.toNanos();
  }

  private boolean attemptCopy(GtflowClient client) throws IOException {
    try {
      copyRecords(client);
      return true;
    } catch (ConnectorException | RequestException e) {
      if (!shouldRetry(e)) {
        throw e;
      }
      System.err.println("gtflow: retrying after: " + e.getMessage());
      return false;
    }
  }
}
