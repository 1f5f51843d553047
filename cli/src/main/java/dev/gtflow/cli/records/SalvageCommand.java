package dev.gtflow.cli.records;

import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.system.ReadOnlyDisk;
import dev.gtflow.server.salvage.SinkSalvage;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the records of a sink from data directories. */
@Command(
    name = "salvage",
    description = {
      "Prints, as JSON lines, a sink's committed records that servers' data directories still hold.",
      "It needs no cluster and changes nothing. It exits with 1 if it has reported a gap,",
      "and with 4 if the directories cannot prove that the records are committed and complete."
    })
public final class SalvageCommand implements Callable<Integer> {
  private static final int EXIT_UNPROVEN = 4;

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SINK")
  private String sinkName;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "DIRECTORY",
      description = "The data directory of a stopped server.")
  private List<Path> directories;

  // Unlike System.out, this stream reports a closed pipe or a full disk.
  private final OutputStream output =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
  private long recordCount;
  private long gapCount;

  @Override
  public Integer call() throws IOException {
    Map<String, Disk> disks = new LinkedHashMap<>();
    for (Path directory : directories) {
      disks.put(directory.toString(), new ReadOnlyDisk(directory));
    }
    SinkSalvage salvage = new SinkSalvage(disks, jobName);
    salvage.listDamages().forEach(this::printMessage);
    List<String> uncertainties = salvage.salvageSink(sinkName, this::printRecords, this::reportGap);
    uncertainties.forEach(uncertainty -> printMessage("unproven: " + uncertainty));
    printMessage("salvaged %d records, with %d gaps".formatted(recordCount, gapCount));
    if (gapCount > 0) {
      return 1;
    }
    return uncertainties.isEmpty() ? 0 : EXIT_UNPROVEN;
  }

  private void printRecords(SinkBatch batch) {
    try {
      batch.writeJsonLines(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recordCount += batch.recordCount();
  }

  private void reportGap(String description) {
    gapCount++;
    printMessage("gap in " + description);
  }

  private void printMessage(String message) {
    spec.commandLine().getErr().println("gtflow: " + message);
  }
}
