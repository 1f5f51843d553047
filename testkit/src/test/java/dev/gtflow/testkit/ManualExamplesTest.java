package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Keeps the job author's manual in step with the example jobs, which the build compiles and runs.
 */
class ManualExamplesTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("gtflow.projectDirectory"));
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "guides/first-job.md",
        "reference/channel-types.md",
        "reference/job-api.md",
        "guides/testing-jobs.md",
        "guides/async-calls.md",
        "guides/binary-sources.md",
        "guides/chained-jobs.md",
        "guides/event-time.md"
      })
  void quotesOnlyCompiledCode(String pageName) throws IOException {
    String sources = readSources("examples") + readSources("template");
    String page = Files.readString(PROJECT_DIRECTORY.resolve("docs").resolve(pageName));

    assertThat(JAVA_BLOCK.matcher(page).results().map(match -> match.group(1)))
        .isNotEmpty()
        .allMatch(
            block -> sources.contains(removeWhitespace(block)), "occurs in examples or template");
  }

  private static String readSources(String directoryName) throws IOException {
    StringBuilder sources = new StringBuilder();
    try (Stream<Path> paths = Files.walk(PROJECT_DIRECTORY.resolve(directoryName))) {
      for (Path path : paths.filter(file -> file.toString().endsWith(".java")).toList()) {
        sources.append(Files.readString(path));
      }
    }
    return removeWhitespace(sources.toString());
  }

  private static String removeWhitespace(String code) {
    return code.replaceAll("\\s", "");
  }
}
