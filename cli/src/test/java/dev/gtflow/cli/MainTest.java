package dev.gtflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster                                            | 2 | Missing required subcommand
          statuss                                            | 2 | gtflow status
          deploy DIR/text                                    | 2 | --name
          deploy DIR/text --name a --partitions ledger=0     | 2 | N from 1 to 4096, not "ledger=0"
          job repartition a --partitions auto --partitions 3 | 2 | auto applies to all stages
          deploy DIR/text --name a --latency 20              | 2 | is not a latency such as
          deploy DIR/text --name a --latency 61s             | 2 | must be from 1 to 60000 ms
          deploy DIR/text --name a --retention billing=30    | 2 | is not an age such as
          deploy DIR/text --name a --retention b=4y --retention b=30s | 2 | --retention b is given twice
          deploy DIR/text --name a --param k=1 --param k=2   | 2 | --param k is given twice
          job upgrade --name a                               | 2 | upgrade needs JAR
          flush a --timeout-seconds 0                        | 2 | must be positive
          cluster start --data-dir DIR --nodes 2 --machines 3 | 2 | machines must be from 1 to 2, got 3
          cluster stop --data-dir DIR                        | 1 | holds no cluster
          cluster init --output-dir DIR --servers a          | 1 | is not of the form HOST:PORT
          producers a b --idle 2d --config DIR/missing       | 1 | no such file
          producers a b --idle 2                             | 2 | is not an age such as
          status --config DIR/missing                        | 1 | no such file
          status --config DIR/text                           | 1 | servers is required
          node --config DIR/text                             | 1 | node.id is required
          check DIR/text                                     | 1 | not a jar
          check DIR                                          | 1 | is a directory
          """)
  void invalidCommandPrintsItsCauseWithoutStackTrace(
      String commandLine, int expectedExitCode, String expectedError) throws IOException {
    Files.writeString(directory.resolve("text"), "some text");
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] arguments =
        Stream.of(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);

    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);

    assertThat(errors.toString()).contains(expectedError).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
    assertThat(output.toString()).isEmpty();
  }
}
