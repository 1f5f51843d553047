package dev.gtflow.cli.records;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.RecordSplitter;
import dev.gtflow.client.UnterminatedLineException;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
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

  @Option(
      names = "--new-input",
      description = "Stores the input without a producer id, so a repeat stores its lines again.")
  private boolean isNewInput;

  @Option(
      names = "--complete-input",
      description = "States that the input is complete, so a last line without a line end is sent.")
  private boolean isCompleteInput;

  @Option(names = "--rate", paramLabel = "LINES_PER_SECOND", description = "Default: no limit.")
  private double linesPerSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--follow",
      description =
          "Keep sending lines as they are appended to FILE, and never an unterminated one.")
  private boolean isFollowing;

  @Override
  public Integer call() throws IOException {
    if (linesPerSecond <= 0 || Double.isNaN(linesPerSecond)) {
      throw new ParameterException(
          command.commandLine(), "--rate must be positive, got " + linesPerSecond);
    }
    if (isNewInput && producerId != null) {
      throw new ParameterException(
          command.commandLine(), "--new-input and --producer exclude each other");
    }
    ClientConfig config = clientOptions.loadConfig();
    boolean isStandardInput = file.toString().equals("-");
    Path path = isStandardInput ? Path.of("/dev/stdin") : file;
    try (FileInputStream input =
            isStandardInput
                ? new FileInputStream(FileDescriptor.in)
                : new FileInputStream(file.toFile());
        GtflowClient client = GtflowClient.connect(config)) {
      boolean isRegularFile = Files.isRegularFile(path);
      if (isFollowing && !isRegularFile) {
        throw new ParameterException(
            command.commandLine(), "--follow needs a regular file, which " + path + " is not");
      }
      if (producerId != null || isNewInput) {
        sendLines(
            client,
            producerId,
            StreamPosition.START,
            isRegularFile ? watchFile(input, path) : input,
            (producer, position) -> {});
      } else if (isNamedFile(path)) {
        sendUnnamedFile(client, input, isStandardInput ? path.toRealPath() : path);
      } else {
        throw new ParameterException(
            command.commandLine(),
            "the input is not a file, so a repeat after an interruption could not be recognized and"
                + " would store lines twice; name it with --producer ID, or pass --new-input");
      }
    }
    return 0;
  }

  /** A shell passes a here-document as a deleted file, which has no name to resume by. */
  private static boolean isNamedFile(Path path) throws IOException {
    return Files.isRegularFile(path)
        && Files.isRegularFile(
            path.toFile().getCanonicalFile().toPath(), LinkOption.NOFOLLOW_LINKS);
  }

  private void sendUnnamedFile(GtflowClient client, FileInputStream input, Path path)
      throws IOException {
    String inputName =
        String.join("\n", client.identifyJob(jobName), sourceName, path.toRealPath().toString());
    try (UnfinishedSend state =
        UnfinishedSend.lockState(UnfinishedSend.findStateDirectory(), inputName)) {
      resumeOrSendFile(client, state, input, path);
      // SIGKILL after the state's deletion makes a repeat new input, so nothing slow may follow it.
      client.close();
      SendExit.markFinished(state);
    }
  }

  /** Resumes an unfinished run of this file, unless the lines that it stored have changed. */
  private void resumeOrSendFile(
      GtflowClient client, UnfinishedSend state, FileInputStream input, Path path)
      throws IOException {
    Completion completion =
        (producer, position) -> {
          state.saveCompletedRecords(position);
          producer.releaseId();
        };
    Optional<UnfinishedSend.Run> earlierRun = state.findRun();
    if (earlierRun.isPresent()) {
      long startOffset = input.getChannel().position();
      try {
        sendLines(
            client,
            earlierRun.get().producerId(),
            earlierRun.get().completed(),
            watchFile(input, path),
            completion);
        return;
      } catch (RequestException e) {
        if (!e.getCode().equals(ProducerErrors.INPUT_MISMATCH)) {
          throw e;
        }
        command
            .commandLine()
            .getErr()
            .printf(
                "gtflow: %s has changed since an unfinished send stored part of it; all of it is new input%n",
                path)
            .flush();
        input.getChannel().position(startOffset);
      }
    }
    UnfinishedSend.Run run = state.createRun();
    sendLines(client, run.producerId(), run.completed(), watchFile(input, path), completion);
  }

  private InputStream watchFile(FileInputStream input, Path path) throws IOException {
    return new GrowingFileStream(input, path, isFollowing);
  }

  private void sendLines(
      GtflowClient client,
      @Nullable String id,
      StreamPosition completed,
      InputStream input,
      Completion completion)
      throws IOException {
    ProducerOptions options =
        id == null ? ProducerOptions.DEFAULT : ProducerOptions.DEFAULT.withProducerId(id);
    try (SendProgress progress = new SendProgress(command.commandLine().getErr());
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
      CompletedRecords records = new CompletedRecords(completed);
      if (isFollowing && input instanceof GrowingFileStream followed) {
        // Fails if the file is shorter than what the id already sent.
        followed.runAtFirstEnd(
            () -> {
              records.requireAllRepeated();
              producer.requireCompleteRepeat();
            });
        followed.runWhileWaiting(producer::throwIfFailed);
      }
      // Lines that an earlier run stored are only compared, so they need no pacing.
      RateLimiter limiter = new RateLimiter(linesPerSecond, producer.getPreviouslyStoredCount());
      InvalidLineReport report =
          new InvalidLineReport(command.commandLine().getErr(), producer.findFormat());
      RecordSplitter.RecordConsumer sender =
          (record, lineNumber) -> {
            report.checkRecord(record, lineNumber);
            if (records.addRecord(record.getArray(), record.getOffset(), record.getLength())) {
              limiter.acquirePermit();
              producer.send(record.getArray(), record.getOffset(), record.getLength());
              progress.countLine();
            }
          };
      try {
        if (isCompleteInput) {
          RecordSplitter.splitRecords(input, producer.findFormat(), sender);
        } else {
          RecordSplitter.splitTerminatedRecords(input, producer.findFormat(), sender);
        }
      } catch (UnterminatedLineException e) {
        producer.flush();
        throw createUnterminatedLineError(e);
      }
      records.requireAllRepeated();
      producer.flush();
      report.printSummary(sourceName);
      completion.finishSend(producer, records.getPosition());
    }
  }

  private IOException createUnterminatedLineError(UnterminatedLineException cause) {
    return new IOException(
        cause.getMessage()
            + " and was not sent; "
            + (isNewInput
                ? "the earlier lines were, so send only that line again"
                : "repeat this command once the line is ended")
            + ", or with --complete-input if it is complete",
        cause);
  }

  /** Runs when every line is acknowledged. */
  private interface Completion {
    void finishSend(Producer producer, StreamPosition position) throws IOException;
  }
}
