package dev.gtflow.protocol.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorLimitTest {
  /** Reads a file while its process has no free file descriptor. */
  static final class ExhaustedReader {
    private ExhaustedReader() {}

    public static void main(String[] arguments) throws Exception {
      Path directory = Path.of(arguments[0]);
      try (FileDisk disk = new FileDisk(directory)) {
        // Loading a class needs a descriptor too.
        disk.openExisting("file").close();
        FutureTask<Long> size = new FutureTask<>(() -> disk.openExisting("file").getSize());
        Thread reader = new Thread(size);
        List<FileChannel> channels = openAllDescriptors(directory.resolve("file"));
        reader.start();
        while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
          Thread.sleep(1);
        }
        for (FileChannel channel : channels) {
          channel.close();
        }
        System.out.println("size " + size.get());
      }
    }

    private static List<FileChannel> openAllDescriptors(Path file) throws IOException {
      List<FileChannel> channels = new ArrayList<>();
      try {
        while (true) {
          channels.add(FileChannel.open(file));
        }
      } catch (FileSystemException e) {
        return channels;
      }
    }
  }

  @Test
  void aReadWaitsForAFreeDescriptor(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("file"), "intact");

    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 256 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                ExhaustedReader.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("size 6");
  }
}
