package dev.gtflow.connectors.kafka;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.Output;
import dev.gtflow.connectors.JobJars;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Writes each line to {@code copies}. If lines are keys, it writes idle ones to {@code expired},
 * and the line "poison" suspends its partition.
 */
public final class LineJob implements Job {
  private static final Key<String> LINE = Key.ofString("line");
  private static final Output<String> EXPIRED = new Output<>("expired", Codecs.STRING);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    if (!parameters.getBoolean("hasKey", true)) {
      pipeline.readLines("lines").writeTo("copies", unordered().exactlyOnce());
      return;
    }
    var lines = pipeline.readLines("lines", LINE, ',', 0);
    lines.writeTo("copies", orderedBy(LINE).exactlyOnce());
    lines
        .keyBy(LINE, Text::toString)
        .process(
            "expire",
            orderedBy(LINE).exactlyOnce(),
            context -> {
              Emitter<String> expired = context.getEmitter(EXPIRED);
              IdleTimer timer =
                  context.getIdleTimer(
                      "idle", Duration.ofSeconds(6), () -> expired.emit(context.getKey()));
              return line -> {
                if (context.getKey().equals("poison")) {
                  throw new IllegalArgumentException("the line is \"poison\"");
                }
                timer.restart();
              };
            },
            EXPIRED)
        .get(EXPIRED)
        .writeTo("expired", orderedBy(LINE).exactlyOnce());
  }

  static Path writeJar(Path directory) throws IOException {
    return JobJars.writeJar(directory.resolve("lines.jar"), LineJob.class);
  }
}
