package dev.gtflow.server.artifact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.graph.JobGraph;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class JobClassLoaderTest {
  private static final String SERVICE_LIST = "META-INF/services/" + Job.class.getName();

  /** Names its sink after a resource. */
  public static final class ResourceJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      try (InputStream input = ResourceJob.class.getResourceAsStream("/sink name")) {
        String name =
            input == null ? "default" : new String(input.readAllBytes(), StandardCharsets.UTF_8);
        pipeline.readLines("in").writeTo(name, Guarantee.unordered().exactlyOnce());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void flippedBitIsRefusedOrChangesNothing() throws IOException {
    byte[] jar = createJar("other", 0);
    JobGraph expected = loadGraph(jar);
    assertThat(expected.findStage("invoices")).isPresent();
    int refusedCount = 0;
    for (int index = 0; index < jar.length; index++) {
      byte[] damaged = jar.clone();
      damaged[index] = (byte) (jar[index] ^ (1 << (index % Byte.SIZE)));
      try {
        assertThat(loadGraph(damaged)).as("byte %d", index).isEqualTo(expected);
      } catch (IllegalArgumentException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(jar.length / 2);
  }

  @Test
  void oversizedClassIsRefused() throws IOException {
    byte[] jar = createJar("Large.class", 17 << 20);

    assertThatThrownBy(() -> loadGraph(jar))
        .hasMessageContaining("\"Large.class\" has 17825792 bytes");
  }

  private static JobGraph loadGraph(byte[] jar) {
    return JobClassLoader.loadJob(Bytes.wrap(jar), Map.of()).graph();
  }

  private static byte[] createJar(String extraName, int extraBytes) throws IOException {
    String className = ResourceJob.class.getName();
    String classPath = className.replace('.', '/') + ".class";
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(content);
        InputStream code = ResourceJob.class.getResourceAsStream("/" + classPath)) {
      output.putNextEntry(new ZipEntry(classPath));
      code.transferTo(output);
      output.putNextEntry(new ZipEntry(SERVICE_LIST));
      output.write(className.getBytes(StandardCharsets.UTF_8));
      output.putNextEntry(new ZipEntry("sink name"));
      output.write("invoices".getBytes(StandardCharsets.UTF_8));
      output.putNextEntry(new ZipEntry(extraName));
      output.write(new byte[extraBytes]);
    }
    return content.toByteArray();
  }
}
