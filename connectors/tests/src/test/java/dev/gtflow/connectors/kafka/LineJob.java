package dev.gtflow.connectors.kafka;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Writes each line to {@code copies}. With {@code hasKey}, lines are their own keys. */
public final class LineJob implements Job {
  private static final Key<String> LINE = Key.ofString("line");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    if (!parameters.getBoolean("hasKey", true)) {
      pipeline.readLines("lines").writeTo("copies", unordered().exactlyOnce());
      return;
    }
    pipeline.readLines("lines", LINE, ',', 0).writeTo("copies", orderedBy(LINE).exactlyOnce());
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
