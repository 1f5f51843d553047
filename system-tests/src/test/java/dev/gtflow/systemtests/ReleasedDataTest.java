package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues a cluster that an earlier release ran, with job jars compiled against that release. The
 * script {@code write-fixture} beside the archives describes their content.
 */
class ReleasedDataTest {
  @ParameterizedTest
  @ValueSource(strings = {"1b45a35.tar.gz", "9acb93c8.tar.gz"})
  void givesTheOutputOfTheRelease(String fileName, @TempDir Path directory) throws Exception {
    InstalledProduct product = new InstalledProduct(directory);
    product.extractArchive(Path.of("src/test/resources/releases", fileName));
    try {
      product.runCommand("cluster start --data-dir data");
      for (String name : directory.resolve("input").toFile().list()) {
        product.runCommand(
            "send %s input/%s --producer gateway".formatted(name.replace('.', ' '), name));
      }

      List<String> sinkNames = List.of(directory.resolve("expected").toFile().list());
      assertThat(sinkNames).isNotEmpty();
      for (String name : sinkNames) {
        product.runCommand("flush " + name.substring(0, name.indexOf('.')));
        assertThat(product.runCommand("read " + name.replace('.', ' ')).lines().sorted())
            .as(name)
            .isEqualTo(
                Files.readString(directory.resolve("expected/" + name)).lines().sorted().toList());
      }
      assertThat(product.runCommand("read accounts balances --cursor balances.cursor").lines())
          .hasSize(2_000);
    } finally {
      product.tryCommand("cluster stop --data-dir data");
    }
  }
}
