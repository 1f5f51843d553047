package dev.gtflow.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages the jobs of tests. */
public final class JobJars {
  private JobJars() {}

  /** Writes a jar with {@code job} and its nested classes. */
  public static Path writeJar(Path file, Class<? extends Job> job) throws IOException {
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write(job.getName().getBytes(UTF_8));
      for (Class<?> member : job.getNestMembers()) {
        String entryName = member.getName().replace('.', '/') + ".class";
        try (InputStream classFile = job.getResourceAsStream("/" + entryName)) {
          jar.putNextEntry(new JarEntry(entryName));
          classFile.transferTo(jar);
        }
      }
    }
    return file;
  }
}
