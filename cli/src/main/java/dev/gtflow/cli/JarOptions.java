package dev.gtflow.cli;

import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The jar of a job, and the parameters with which it builds its graph. */
final class JarOptions {
  @Parameters(index = "0", paramLabel = "JAR", description = "The job's jar.")
  private Path jar;

  @Option(names = "--param", paramLabel = "KEY=VALUE", description = "A parameter of the job.")
  private Map<String, String> parameters = new TreeMap<>();

  /** Returns the jar's path, if it is a file of a size that the cluster accepts. */
  Path getJarFile() throws IOException {
    long size = Files.size(jar);
    if (Files.isDirectory(jar)) {
      throw new IOException(jar + " is a directory, not a jar");
    }
    if (size > UploadChunk.MAX_JAR_BYTES) {
      throw new IOException(
          jar + " has " + size + " bytes; the limit is " + UploadChunk.MAX_JAR_BYTES);
    }
    return jar;
  }

  Bytes readJar() throws IOException {
    return Bytes.wrap(Files.readAllBytes(getJarFile()));
  }

  Map<String, String> getParameters() {
    return parameters;
  }
}
