package dev.gtflow.server.artifact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.guard.JobLimitError;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobClassLoaderTest {
  private static final String SERVICE_LIST = "META-INF/services/" + Job.class.getName();

  /** Names its sink after a resource. */
  public static final class ResourceJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      try (InputStream input = ResourceJob.class.getResourceAsStream("/sink name")) {
        int[][][] cube = new int[2][3][];
        if (cube.length != 2 || cube[1].length != 3) {
          throw new IllegalStateException("the guard has changed an array's lengths");
        }
        String name =
            input == null ? "default" : new String(input.readAllBytes(), StandardCharsets.UTF_8);
        pipeline.readLines("in").writeTo(name, Guarantee.unordered().exactlyOnce());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Names its sink after the number of the JDK's random generators that it finds. */
  public static final class RandomJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      long count = ServiceLoader.load(RandomGenerator.class).stream().count();
      pipeline.readLines("in").writeTo("found-" + count, Guarantee.unordered().exactlyOnce());
    }
  }

  /** Does what would end its JVM. */
  public static final class HarmfulJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      switch (parameters.getString("action", "")) {
        case "exit" -> System.exit(7);
        case "halt" -> Runtime.getRuntime().halt(7);
        case "reference" -> IntStream.of(7).forEach(System::exit);
        case "bound-reference" -> IntStream.of(7).forEach(Runtime.getRuntime()::exit);
        case "matrix" -> Arrays.fill(new double[2][Integer.MAX_VALUE], null);
        case "method", "handle" -> haltByReflection(parameters.getString("action", ""));
        default -> Arrays.fill(new long[Integer.MAX_VALUE], 1);
      }
    }

    private static void haltByReflection(String action) {
      try {
        Method halt = Runtime.class.getMethod("halt", int.class);
        if (action.equals("method")) {
          halt.invoke(Runtime.getRuntime(), 7);
        }
        MethodHandles.lookup().unreflect(halt).invoke(Runtime.getRuntime(), 7);
      } catch (Error e) {
        throw e;
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Test
  void aJobFindsEveryServiceProviderOfTheJdk() throws IOException {
    long count = ServiceLoader.load(RandomGenerator.class).stream().count();
    Bytes jar = Bytes.wrap(createJar(RandomJob.class, "other", 0));

    assertThat(JobClassLoader.loadJob(jar, Map.of()).graph().findStage("found-" + count))
        .isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "exit, status 7",
    "halt, status 7",
    "method, Runtime.halt",
    "handle, status 7",
    "reference, status 7",
    "bound-reference, status 7",
    "matrix, an array of 34359738408 bytes",
    "array, an array of 17179869176 bytes"
  })
  void harmfulCodeThrows(String action, String expectedMessage) throws IOException {
    Bytes jar = Bytes.wrap(createJar(HarmfulJob.class, "other", 0));

    assertThatThrownBy(() -> JobClassLoader.loadJob(jar, Map.of("action", action)))
        .isInstanceOf(JobLimitError.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void flippedBitIsRefusedOrChangesNothing() throws IOException {
    byte[] jar = createJar(ResourceJob.class, "other", 0);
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
  void classesRetainTheirJobUntilItIsReleased() throws IOException {
    Bytes jar = Bytes.wrap(createJar(ResourceJob.class, "other", 0));
    List<LoadedJob> jobs = new ArrayList<>(List.of(JobClassLoader.loadJob(jar, Map.of())));
    WeakReference<LoadedJob> job = new WeakReference<>(jobs.get(0));
    try (JobClassLoader loader = (JobClassLoader) jobs.remove(0).classLoader()) {
      System.gc();
      assertThat(job.refersTo(null)).isFalse();

      loader.releaseJob();
      System.gc();
      assertThat(job.refersTo(null)).isTrue();
    }
  }

  @Test
  void oversizedClassIsRefused() throws IOException {
    byte[] jar = createJar(ResourceJob.class, "Large.class", 17 << 20);

    assertThatThrownBy(() -> loadGraph(jar))
        .hasMessageContaining("\"Large.class\" has 17825792 bytes");
  }

  private static JobGraph loadGraph(byte[] jar) {
    return JobClassLoader.loadJob(Bytes.wrap(jar), Map.of()).graph();
  }

  private static byte[] createJar(Class<? extends Job> job, String extraName, int extraBytes)
      throws IOException {
    String className = job.getName();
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
