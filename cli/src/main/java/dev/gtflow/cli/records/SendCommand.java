package dev.gtflow.cli.records;

import dev.gtflow.cli.ClientOptions;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.LineSplitter;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends lines to a source. */
@Command(
    name = "send",
    description = "Sends lines to a source, and exits when all of them are acknowledged.")
public final class SendCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SOURCE")
  private String sourceName;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "FILE",
      defaultValue = "-",
      description = "Default: standard input.")
  private Path file;

  @Option(
      names = "--producer",
      paramLabel = "ID",
      description = "Names this input, so that sending it again adds nothing twice.")
  private @Nullable String producerId;

  @Option(names = "--rate", paramLabel = "LINES_PER_SECOND", description = "Default: no limit.")
  private double linesPerSecond = Double.POSITIVE_INFINITY;

  @Override
  public Integer call() throws IOException {
    if (linesPerSecond <= 0 || Double.isNaN(linesPerSecond)) {
      throw new ParameterException(
          command.commandLine(), "--rate must be positive, got " + linesPerSecond);
    }
    ClientConfig config = clientOptions.loadConfig();
    ProducerOptions options =
        producerId == null
            ? ProducerOptions.DEFAULT
            : ProducerOptions.DEFAULT.withProducerId(producerId);
    try (InputStream input =
            file.toString().equals("-") ? System.in : new FileInputStream(file.toFile());
        GtflowClient client = GtflowClient.connect(config);
        SendProgress progress = new SendProgress(command.commandLine().getErr());
        Producer producer =
            client.openProducer(
                jobName,
                sourceName,
                options.withAcknowledgmentListener(progress::setAcknowledgedCount))) {
      progress.markOpen();
      if (!producer.acceptsLines()) {
        throw new IllegalArgumentException(
            "source \"" + sourceName + "\" does not take plain lines; use the Java client");
      }
      // Lines that an earlier run stored are only compared, so they need no pacing.
      RateLimiter limiter = new RateLimiter(linesPerSecond, producer.getPreviouslyStoredCount());
      LineSplitter.splitLines(
          input,
          (array, offset, length) -> {
            limiter.acquirePermit();
            producer.send(array, offset, length);
            progress.countLine();
          });
    }
    return 0;
  }
}
