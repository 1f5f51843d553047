package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requires every signature of the documented API that the last release had. */
class ReleasedApiTest {
  @Test
  void keepsEveryReleasedSignature() throws IOException {
    List<String> released = Files.readAllLines(Path.of("src/test/resources/releases/api.txt"));
    List<String> current =
        released.stream()
            .map(line -> line.substring(0, line.indexOf(':')))
            .distinct()
            .flatMap(ReleasedApiTest::listSignatures)
            .toList();

    assertThat(released).isNotEmpty().filteredOn(line -> !current.contains(line)).isEmpty();
  }

  /** Prints the lines of {@code api.txt} for the named classes, relative to {@code dev.gtflow}. */
  public static void main(String[] classNames) {
    Stream.of(classNames).flatMap(ReleasedApiTest::listSignatures).forEach(System.out::println);
  }

  private static Stream<String> listSignatures(String className) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String classPath = System.getProperty("java.class.path");
    ToolProvider.findFirst("javap")
        .orElseThrow()
        .run(writer, writer, "-protected", "-cp", classPath, "dev.gtflow." + className);
    return output
        .toString()
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith("public") || line.startsWith("protected"))
        .map(
            line ->
                className
                    + ": "
                    + line.replaceAll(
                        "abstract |default |dev\\.gtflow\\.|java\\.(lang|util)\\.", ""));
  }
}
