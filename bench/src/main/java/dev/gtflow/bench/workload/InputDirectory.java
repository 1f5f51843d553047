package dev.gtflow.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory with one recording, or one pair of text files, for each gateway from 0. */
public record InputDirectory(Path path) {
  public Path resolveRecording(int gatewayIndex) {
    return path.resolve("gateway-" + gatewayIndex + ".load");
  }

  int countGateways() throws IOException {
    int count = 0;
    while (Files.exists(resolveRecording(count))
        || Files.exists(resolveText(Source.TELEMETRY, count))) {
      count++;
    }
    if (count == 0) {
      throw new IOException(path + " contains neither gateway-0.load nor telemetry-0.txt");
    }
    return count;
  }

  LineStream openStream(int gatewayIndex, double nanosPerEvent, double speed) throws IOException {
    Path recording = resolveRecording(gatewayIndex);
    return Files.exists(recording)
        ? new Recording(recording, speed)
        : new TextReplay(
            resolveText(Source.PLANS, gatewayIndex),
            resolveText(Source.TELEMETRY, gatewayIndex),
            nanosPerEvent);
  }

  private Path resolveText(Source source, int gatewayIndex) {
    return path.resolve(source.getName() + "-" + gatewayIndex + ".txt");
  }
}
