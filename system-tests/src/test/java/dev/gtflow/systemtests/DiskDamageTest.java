package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server that returns with an old, truncated or corrupt disk. */
@SlowTest
class DiskDamageTest {
  enum Damage {
    OLD_COPY,
    TRUNCATED_JOURNAL,
    TRUNCATED_FILES,
    FLIPPED_JOURNAL_BITS,
    FLIPPED_BITS
  }

  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path backupDirectory;

  @ParameterizedTest
  @EnumSource
  void rebuildsDamagedDiskBeforeRelyingOnIt(Damage damage) throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    List<LocalNode> nodes = scenario.faults.selectNodes(FaultTarget.ANY, 3);
    List<LocalNode> damaged = nodes.subList(0, 1);
    Path disk = damaged.get(0).dataDirectory();
    scenario.faults.killNodes(damaged);
    switch (damage) {
      case OLD_COPY -> rollBackDisk(damaged.get(0));
      case TRUNCATED_JOURNAL -> truncateFiles(listFiles(disk, ".journal"));
      case TRUNCATED_FILES -> truncateFiles(listFiles(disk, ""));
      case FLIPPED_JOURNAL_BITS -> flipBits(listFiles(disk, ".journal"));
      case FLIPPED_BITS -> flipBits(listFiles(disk, ""));
    }
    StallWindow window = scenario.faults.startNodes(damaged);
    List<String> warnings = scenario.job.fetchStatus().warnings();
    scenario.assertProgress(window);
    // Afterwards, only what repair has copied remains.
    for (LocalNode healthy : nodes.subList(1, 3)) {
      scenario.waitForFullTolerance();
      scenario.assertProgress(scenario.faults.destroyNodes(List.of(healthy)));
      scenario.faults.startNodes(List.of(healthy));
    }
    scenario.assertExactHistory();
    assertThat(warnings)
        .as("status warnings")
        .anyMatch(warning -> warning.contains(damaged.get(0).id()));
  }

  private void rollBackDisk(LocalNode node) throws Exception {
    copyFiles(node.dataDirectory(), backupDirectory);
    scenario.faults.startNodes(List.of(node));
    scenario.waitForFullTolerance();
    Thread.sleep(5000);
    scenario.faults.destroyNodes(List.of(node));
    copyFiles(backupDirectory, node.dataDirectory());
  }

  private static void truncateFiles(List<Path> files) throws IOException {
    for (Path path : files) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(file.length() / 2);
      }
    }
  }

  private static void flipBits(List<Path> files) throws IOException {
    Random random = new Random(1);
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      for (int count = 0; count < Math.min(21, content.length); count++) {
        content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
      }
      Files.write(file, content);
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    for (Path file : listFiles(source, "")) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toString().endsWith(suffix))
              .toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }
}
