package dev.gtflow.systemtests;

import dev.gtflow.api.Job;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs a job of the test sources, with its nested classes, for deployment. */
final class JobJars {
  private JobJars() {}

  static Bytes buildJar(Class<? extends Job> jobClass) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(content)) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write(jobClass.getName().getBytes(StandardCharsets.UTF_8));
      for (Class<?> type : jobClass.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (InputStream classFile = type.getResourceAsStream("/" + name)) {
          classFile.transferTo(jar);
        }
      }
    }
    return Bytes.wrap(content.toByteArray());
  }
}
