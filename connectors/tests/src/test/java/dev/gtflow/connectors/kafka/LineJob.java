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
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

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
    Path file = directory.resolve("lines.jar");
    String entryName = LineJob.class.getName().replace('.', '/') + ".class";
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file));
        InputStream classFile = LineJob.class.getResourceAsStream("/" + entryName)) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write(LineJob.class.getName().getBytes(StandardCharsets.UTF_8));
      jar.putNextEntry(new JarEntry(entryName));
      classFile.transferTo(jar);
    }
    return file;
  }
}
