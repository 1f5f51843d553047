package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.util.List;

/** A disk without files or free space, so that list state stays in memory. */
final class FullDisk implements Disk {
  @Override
  public DiskFile open(String path) throws IOException {
    throw new IOException("no space for " + path);
  }

  @Override
  public boolean exists(String path) {
    return false;
  }

  @Override
  public List<String> list(String directory) {
    return List.of();
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    throw new IOException(sourcePath + " does not exist");
  }

  @Override
  public void delete(String path) {}

  @Override
  public long getFreeBytes() {
    return 0;
  }

  @Override
  public long getTotalBytes() {
    return 0;
  }

  @Override
  public List<String> listDirectories(String directory) {
    return List.of();
  }
}
