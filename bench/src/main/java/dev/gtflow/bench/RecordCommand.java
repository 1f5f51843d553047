package dev.gtflow.bench;

import dev.gtflow.bench.workload.InputDirectory;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.Recording;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "record", description = "Writes a load's lines and timing to files, for --input.")
final class RecordCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", description = "The directory to create.")
  private Path outputDirectory;

  @Option(names = "--duration", description = "Seconds of load.")
  private int durationSeconds = 10;

  @Mixin private WorkloadOptions workload;

  @Override
  public Integer call() throws IOException {
    int gatewayCount = workload.countGateways();
    InputDirectory directory = new InputDirectory(Files.createDirectory(outputDirectory));
    for (int index = 0; index < gatewayCount; index++) {
      Path file = directory.resolveRecording(index);
      try (LineStream stream = workload.openStream(index, Duration.ofSeconds(durationSeconds))) {
        System.err.println(file + ": " + Recording.writeFile(stream, file) + " lines");
      }
    }
    return 0;
  }
}
