package dev.gtflow.simulator;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A disk in memory that outlives its processes, and that can be slow, full, old or corrupt. */
public final class SimulatedDisk implements Disk {
  private final Simulator simulator;
  private final RandomGenerator random;
  private final NavigableMap<String, FileContent> files = new TreeMap<>();
  private Runnable powerSwitch = this::dropUnsyncedWrites;
  private long capacityBytes = 1L << 40;
  private long maxSyncNanos = 2_000_000;
  private boolean losesPowerAtNextSync;
  private boolean failsNextSync;
  private Predicate<String> failsOpen = path -> false;
  private long syncCount;

  SimulatedDisk(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
  }

  @Override
  public DiskFile open(String path) throws IOException {
    requirePower();
    if (failsOpen.test(path)) {
      throw new IOException("Too many open files");
    }
    return new OpenFile(path, files.computeIfAbsent(path, key -> new FileContent()));
  }

  @Override
  public boolean exists(String path) {
    return files.containsKey(path) || !list(path).isEmpty();
  }

  @Override
  public List<String> list(String directory) {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    return files.keySet().stream()
        .filter(path -> path.startsWith(prefix))
        .map(path -> path.substring(prefix.length()))
        .filter(name -> !name.contains("/"))
        .toList();
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    requirePower();
    FileContent content = files.remove(sourcePath);
    if (content == null) {
      throw new NoSuchFileException(sourcePath);
    }
    files.put(targetPath, content);
  }

  @Override
  public void delete(String path) {
    requirePower();
    files.remove(path);
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(FileContent::getSize).sum();
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Returns the paths of all files, in all directories. */
  public List<String> listAllFiles() {
    return List.copyOf(files.keySet());
  }

  /** Makes a write fail if it would grow the files beyond {@code capacityBytes} in all. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Makes each sync take between a tenth of {@code latency} and all of it. */
  public void setMaxSyncLatency(Duration latency) {
    maxSyncNanos = latency.toNanos();
  }

  /** Cuts the power during the next sync, when there are writes to lose. */
  public void losePowerAtNextSync() {
    losesPowerAtNextSync = true;
  }

  public void failNextSync() {
    failsNextSync = true;
  }

  /** Makes {@link #open} fail whenever {@code condition} accepts the path. */
  public void failOpenIf(Predicate<String> condition) {
    failsOpen = condition;
  }

  public void cancelSyncFaults() {
    losesPowerAtNextSync = false;
    failsNextSync = false;
  }

  public void flipBit(String path, int position) {
    Objects.requireNonNull(files.get(path), path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Returns an independent disk with the present content, as a backup would. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = simulator.createDisk();
    files.forEach((path, content) -> copy.files.put(path, content.copy()));
    return copy;
  }

  void dropUnsyncedWrites() {
    files.values().forEach(content -> content.dropUnsyncedChanges(random));
  }

  void setPowerSwitch(Runnable powerSwitch) {
    this.powerSwitch = powerSwitch;
    cancelSyncFaults();
  }

  // Code that catches every Throwable must still not write after its process has ended.
  private static void requirePower() {
    if (SimulatedProcess.findRunning().filter(process -> !process.isAlive()).isPresent()) {
      throw new PowerLoss();
    }
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final FileContent content;
    private boolean isClosed;

    OpenFile(String path, FileContent content) {
      this.path = path;
      this.content = content;
    }

    @Override
    public long getSize() throws IOException {
      requireOpen();
      return content.getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (position + target.remaining() > getSize()) {
        throw new EOFException(
            path + " ends at " + getSize() + ", before " + (position + target.remaining()));
      }
      content.read((int) position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      long growth = position + source.remaining() - getSize();
      long excess = growth > 0 ? Math.max(0, growth - getFreeBytes()) : 0;
      byte[] data = new byte[(int) Math.max(0, source.remaining() - excess)];
      source.get(data);
      content.write(Math.toIntExact(position), data);
      if (excess > 0) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      content.truncate((int) Math.min(size, getSize()));
    }

    @Override
    public void sync() throws IOException {
      requireOpen();
      if (losesPowerAtNextSync) {
        losesPowerAtNextSync = false;
        powerSwitch.run();
        throw new PowerLoss();
      }
      if (failsNextSync) {
        failsNextSync = false;
        content.dropUnsyncedChanges(random);
        throw new IOException("Input/output error");
      }
      syncCount++;
      simulator.chargeTime(random.nextLong(maxSyncNanos / 10, maxSyncNanos + 1));
      content.sync();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void requireOpen() throws IOException {
      requirePower();
      if (isClosed) {
        throw new IOException(path + " is closed");
      }
    }
  }
}
