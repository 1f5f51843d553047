package dev.gtflow.protocol.system;

import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.nio.file.Path;

/** A {@link Disk} on a directory that it neither locks nor changes. */
public class ReadOnlyDisk extends DirectoryDisk {
  public ReadOnlyDisk(Path directory) throws IOException {
    super(directory);
    requireRoot();
  }

  ReadOnlyDisk(DirectoryDisk disk) {
    super(disk.root);
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return openExisting(path);
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    throw new IOException("cannot rename " + sourcePath + ": " + root + " is open read-only");
  }

  @Override
  public void delete(String path) throws IOException {
    throw new IOException("cannot delete " + path + ": " + root + " is open read-only");
  }
}
