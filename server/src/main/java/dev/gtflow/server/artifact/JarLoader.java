package dev.gtflow.server.artifact;

import dev.gtflow.api.plan.LoadedJob;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Loads jars through temporary files, each of which lasts as long as its job is in use. */
public final class JarLoader implements ArtifactLoader {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Path directory;

  /** Deletes what an earlier run left in {@code directory}. */
  public JarLoader(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  @Override
  public LoadedJob loadJob(Bytes artifact, Map<String, String> parameters) throws IOException {
    Path file = Files.createTempFile(directory, "job", ".jar");
    JobClassLoader loader = new JobClassLoader(file);
    CLEANER.register(loader, () -> file.toFile().delete());
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(artifact.array(), artifact.offset(), artifact.length());
    }
    return loader.loadJob(parameters);
  }
}
