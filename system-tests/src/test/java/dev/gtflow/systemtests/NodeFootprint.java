package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.cli.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The resources that one node process holds. */
record NodeFootprint(
    long liveHeapMib, long residentMib, long openFileCount, long threadCount, long checkpointMib) {

  /** Measures the node. It runs a full garbage collection, and saves the class histogram. */
  static NodeFootprint measureNode(LocalNode node, long pid, Path histogramFile)
      throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process histogram =
        new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
            .redirectOutput(histogramFile.toFile())
            .start();
    assertThat(histogram.waitFor()).as("exit code of jcmd").isZero();
    Path process = Path.of("/proc", Long.toString(pid));
    Path journal = node.dataDirectory().resolve("journal/checkpoint");
    return new NodeFootprint(
        readNumber(histogramFile, "Total +[0-9]+") >> 20,
        readNumber(process.resolve("status"), "VmRSS:") >> 10,
        listFiles(process.resolve("fd")).count(),
        readNumber(process.resolve("status"), "Threads:"),
        listFiles(journal).mapToLong(File::length).sum() >> 20);
  }

  private static long readNumber(Path file, String prefixPattern) throws IOException {
    Matcher matcher =
        Pattern.compile("(?m)^" + prefixPattern + "\\s+([0-9]+)").matcher(Files.readString(file));
    assertThat(matcher.find()).as("%s in %s", prefixPattern, file).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private static Stream<File> listFiles(Path directory) {
    return Stream.of(directory.toFile().listFiles());
  }
}
