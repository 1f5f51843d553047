package dev.gtflow.cli;

import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The jar of a job, and the parameters with which it builds its graph. */
final class JarOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "JAR",
      description = "The job's jar. Only an upgrade may omit it.")
  private @Nullable Path jar;

  @Option(names = "--param", paramLabel = "KEY=VALUE", description = "A parameter of the job.")
  private List<String> parameters = new ArrayList<>();

  boolean hasJar() {
    return jar != null;
  }

  /** Returns the jar, if it is a file of a size that the cluster accepts. */
  Bytes readJar() throws IOException {
    if (jar == null) {
      throw new ParameterException(command.commandLine(), "Missing required parameter: 'JAR'");
    }
    long size = Files.size(jar);
    if (Files.isDirectory(jar)) {
      throw new IOException(jar + " is a directory, not a jar");
    }
    if (size > UploadChunk.MAX_JAR_BYTES) {
      throw new IOException(
          jar + " has " + size + " bytes; the limit is " + UploadChunk.MAX_JAR_BYTES);
    }
    return Bytes.wrap(Files.readAllBytes(jar));
  }

  Map<String, String> getParameters() {
    return OptionMap.parseEntries(command, "--param", parameters, (key, value) -> value);
  }
}
