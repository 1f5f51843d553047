package dev.gtflow.bench;

import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.agrona.IoUtil;

/**
 * A local cluster in a new directory. Closing it, or the JVM's exit, stops the nodes and deletes
 * their data. The logs are kept unless the run has succeeded.
 */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private boolean hasSucceeded;
  private boolean isClosed;

  public TemporaryCluster(
      Path parentDirectory, ClusterLayout layout, Map<String, String> properties)
      throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "gtflow-");
    cluster = LocalCluster.create(directory, layout, properties);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public synchronized void markSucceeded() {
    hasSucceeded = true;
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      cluster.stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (hasSucceeded) {
      IoUtil.delete(directory.toFile(), true);
    } else {
      cluster.getNodes().forEach(node -> IoUtil.delete(node.dataDirectory().toFile(), true));
      System.err.println("The nodes' logs are kept in " + directory);
    }
  }
}
