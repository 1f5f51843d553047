package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.FormatLevel;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns an installed product into a release of the next format level. Its task ids have another
 * component, which changes nearly every message, metadata batch and snapshot.
 */
final class NextRelease {
  private static final List<String> MODULES =
      List.of("protocol", "storage", "control", "runtime", "client", "server");

  private NextRelease() {}

  static void patchJars(InstalledProduct product) throws IOException {
    Path libraryDirectory = product.resolvePath("gtflow/lib");
    for (String module : MODULES) {
      Path classes = Files.createDirectories(product.resolvePath("classes-" + module));
      List<Path> jars = listFiles(libraryDirectory, ".jar");
      List<String> sources = new ArrayList<>();
      for (Path file :
          listFiles(
              Path.of(System.getProperty("gtflow.projectDirectory"), module, "src/main/java"),
              ".java")) {
        String source = Files.readString(file);
        // The compiler has copied the constant into the classes that use it.
        if (source.contains("FormatLevel.CURRENT") || !patchSource(source).equals(source)) {
          sources.add(
              Files.writeString(classes.resolve(file.getFileName()), patchSource(source))
                  .toString());
        }
      }
      if (!sources.isEmpty()) {
        String classPath =
            jars.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        sources.addAll(
            0,
            List.of(
                "-proc:none", "-encoding", "UTF-8", "-cp", classPath, "-d", classes.toString()));
        runTool("javac", sources);
        Path jar =
            jars.stream()
                .filter(path -> path.getFileName().toString().contains("gtflow-" + module))
                .findAny()
                .orElseThrow();
        runTool("jar", List.of("uf", jar.toString(), "-C", classes.toString(), "dev"));
      }
    }
  }

  private static String patchSource(String source) {
    int level = FormatLevel.CURRENT + 1;
    return source
        .replaceFirst("int CURRENT = V\\d+;", "int CURRENT = " + level + ";")
        .replace(
            "int partition) implements Comparable<TaskId> {",
            "int partition, @dev.gtflow.protocol.wire.Since("
                + level
                + ") String added) implements Comparable<TaskId> {"
                + " public TaskId(long job, int group, int index) { this(job, group, index, \"added\"); }");
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private static void runTool(String name, List<String> arguments) {
    assertThat(
            ToolProvider.findFirst(name)
                .orElseThrow()
                .run(System.out, System.err, arguments.toArray(String[]::new)))
        .isZero();
  }
}
