package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.cli.local.ClusterLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one {@code read --partitions} for each partition across two repartitionings. */
class PartitionReaderTest {
  private final List<String> records = new ArrayList<>();

  @Test
  void readersFollowTheirKeysIntoASharedPartitionAndTrimItTogether(@TempDir Path directory)
      throws Exception {
    InstalledProduct product = new InstalledProduct(directory);
    try {
      product.runCommand(
          "cluster start --data-dir data --nodes 1 --base-port "
              + ClusterLayout.withFreePorts(1, 1).basePort());
      product.runCommand(
          "deploy --name words --partitions 2 gtflow/examples/word-count/target/word-count.jar");
      sendWords(product, 0);
      for (int number = 0; number < 2; number++) {
        assertThat(readPartition(product, number).exitCode()).isZero();
      }
      product.runCommand("job repartition words --partitions 4");
      sendWords(product, 100);
      product.runCommand("job repartition words --partitions 3");
      sendWords(product, 200);

      for (int number = 0; number < 2; number++) {
        assertThat(readPartition(product, number).exitCode()).isZero();
      }

      assertThat(records).hasSize(300).doesNotHaveDuplicates();
      product.runCommand("trim words counts --cursor cursor0 --cursor cursor1");
      assertThat(product.tryCommand("read words counts").output()).isEmpty();
    } finally {
      product.runCommand("cluster stop --data-dir data");
    }
  }

  private InstalledProduct.Result readPartition(InstalledProduct product, int number)
      throws Exception {
    InstalledProduct.Result result =
        product.tryCommand(
            "read words counts --partitions %d --cursor cursor%d".formatted(number, number));
    records.addAll(result.output().lines().toList());
    return result;
  }

  private static void sendWords(InstalledProduct product, int firstIndex) throws Exception {
    Files.write(
        product.resolvePath("input"),
        IntStream.range(firstIndex, firstIndex + 100).mapToObj(index -> "w" + index).toList());
    product.runCommand("send words lines input");
    product.runCommand("flush words");
  }
}
