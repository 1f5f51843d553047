package dev.gtflow.simulator;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A disk in memory that outlives its processes, and that can be slow, full, failing or corrupt. */
public final class SimulatedDisk implements Disk {
  private static final int MAX_RECORDED_WRITE_COUNT = 512;

  /** The byte range of one write. */
  public record Write(String path, int position, int length, boolean isFirstSinceSync) {}

  private record ContentWrite(
      FileContent content, int position, int length, boolean isFirstSinceSync) {}

  private final Deque<ContentWrite> recentWrites = new ArrayDeque<>();
  private final Simulator simulator;
  private final RandomGenerator random;
  private final NavigableMap<String, FileContent> files = new TreeMap<>();
  private Runnable powerSwitch = this::dropUnsyncedWrites;
  private long capacityBytes = 1L << 40;
  private long maxSyncNanos = 2_000_000;
  private boolean losesPowerAtNextSync;
  private boolean failsNextSync;
  private Predicate<String> failsOpen = path -> false;
  private Predicate<String> failsRead = path -> false;
  private Predicate<String> failsWrite = path -> false;
  private Consumer<String> writeListener = path -> {};
  private long extraReadNanos;
  private long hangEndNanos;
  private long writtenByteCount;
  private long syncCount;
  private long usedBytes;

  SimulatedDisk(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
  }

  @Override
  public DiskFile open(String path) throws IOException {
    beginAccess();
    if (!files.containsKey(path)) {
      beginChange(path);
    }
    if (failsOpen.test(path)) {
      throw new IOException("Too many open files");
    }
    if (!files.containsKey(path)) {
      putFile(path, new FileContent());
    }
    return new OpenFile(path, getContent(path));
  }

  @Override
  public boolean exists(String path) {
    return files.containsKey(path) || streamPathsIn(path).findAny().isPresent();
  }

  @Override
  public List<String> list(String directory) {
    return streamPathsIn(directory).filter(name -> !name.contains("/")).toList();
  }

  @Override
  public List<String> listDirectories(String directory) {
    return streamPathsIn(directory)
        .filter(path -> path.contains("/"))
        .map(path -> path.substring(0, path.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    beginChange(targetPath);
    List<String> paths =
        files.subMap(sourcePath, sourcePath + Character.MAX_VALUE).keySet().stream()
            .filter(path -> path.equals(sourcePath) || path.startsWith(sourcePath + "/"))
            .toList();
    if (paths.isEmpty()) {
      throw new NoSuchFileException(sourcePath);
    }
    paths.forEach(
        path ->
            putFile(
                targetPath + path.substring(sourcePath.length()),
                Objects.requireNonNull(removeFile(path))));
  }

  @Override
  public void delete(String path) throws IOException {
    beginAccess();
    if (files.containsKey(path)) {
      beginChange(path);
      removeFile(path);
    }
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public long getTotalBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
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

  /** Raises this disk's greatest read latency above {@link Simulator#setMaxDiskReadDelay}. */
  public void setExtraReadDelay(Duration delay) {
    extraReadNanos = delay.toNanos();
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

  /** Makes every read fail whenever {@code condition} accepts the path. */
  public void failReadsIf(Predicate<String> condition) {
    failsRead = condition;
  }

  /** Makes creation, writing, truncation, renaming and deletion fail for the accepted paths. */
  public void failWritesIf(Predicate<String> condition) {
    failsWrite = condition;
  }

  /** Blocks each loop that accesses a file until {@code duration} from now has passed. */
  public void hangFor(Duration duration) {
    hangEndNanos = simulator.nowNanos() + duration.toNanos();
  }

  /** Calls {@code listener} with the path before each change, inside the writer's action. */
  public void setWriteListener(Consumer<String> listener) {
    writeListener = listener;
  }

  public long getWrittenByteCount() {
    return writtenByteCount;
  }

  /** Returns the recent writes whose bytes still exist, oldest first, under the present paths. */
  public List<Write> listWrites() {
    Map<FileContent, String> paths = new HashMap<>();
    files.forEach((path, content) -> paths.put(content, path));
    List<Write> writes = new ArrayList<>();
    for (ContentWrite write : recentWrites) {
      String path = paths.get(write.content());
      int end = write.position() + write.length();
      writes.removeIf(
          old ->
              old.position() < end
                  && write.position() < old.position() + old.length()
                  && old.path().equals(path));
      if (path != null && end <= write.content().getSize()) {
        writes.add(new Write(path, write.position(), write.length(), write.isFirstSinceSync()));
      }
    }
    return writes;
  }

  /** Makes reads of the 512-byte sector at {@code position} fail until it is written again. */
  public void markSectorUnreadable(String path, int position) {
    getContent(path).markSectorUnreadable(position);
  }

  /** Fills the 512-byte sector at {@code position} with zeros, or else with random bytes. */
  public void overwriteSector(String path, int position, boolean isZeroed) {
    byte[] sector = new byte[FileContent.SECTOR_BYTES];
    if (!isZeroed) {
      random.nextBytes(sector);
    }
    getContent(path).overwriteSector(position, sector);
  }

  /** Removes a file from outside any process, as a file system repair may. */
  public void loseFile(String path) {
    removeFile(path);
  }

  public boolean hasSameContent(SimulatedDisk other) {
    return files.keySet().equals(other.files.keySet())
        && files.keySet().stream()
            .allMatch(path -> getContent(path).hasSameBytes(other.getContent(path)));
  }

  public void cancelSyncFaults() {
    losesPowerAtNextSync = false;
    failsNextSync = false;
  }

  public void flipBit(String path, int position) {
    getContent(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Returns an independent disk with the present content, as a backup would. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = simulator.createDisk();
    files.forEach((path, content) -> copy.putFile(path, content.copy()));
    return copy;
  }

  void dropUnsyncedWrites() {
    files.values().forEach(content -> content.dropUnsyncedChanges(random));
  }

  void setPowerSwitch(Runnable powerSwitch) {
    this.powerSwitch = powerSwitch;
    cancelSyncFaults();
  }

  private void putFile(String path, FileContent content) {
    removeFile(path);
    files.put(path, content);
    usedBytes += content.getSize();
    content.setGrowthListener(growthBytes -> usedBytes += growthBytes);
  }

  private @Nullable FileContent removeFile(String path) {
    FileContent content = files.remove(path);
    if (content != null) {
      usedBytes -= content.getSize();
      content.setGrowthListener(growthBytes -> {});
    }
    return content;
  }

  private Stream<String> streamPathsIn(String directory) {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    return files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(path -> path.substring(prefix.length()));
  }

  private FileContent getContent(String path) {
    return Objects.requireNonNull(files.get(path), path);
  }

  private void beginAccess() {
    requirePower();
    if (hangEndNanos > simulator.nowNanos() && SimulatedProcess.findRunning().isPresent()) {
      simulator.chargeTime(hangEndNanos - simulator.nowNanos());
    }
  }

  private void beginChange(String path) throws IOException {
    writeListener.accept(path);
    beginAccess();
    if (failsWrite.test(path)) {
      throw new IOException("Read-only file system");
    }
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
      if (failsRead.test(path) || !content.isReadable((int) position, target.remaining())) {
        throw new IOException("Input/output error");
      }
      long maxDelayNanos = simulator.getMaxDiskReadDelay().toNanos() + extraReadNanos;
      if (maxDelayNanos > 0
          && SimulatedProcess.findRunning().isPresent()
          && content.moveReadWindow((int) position, target.remaining())) {
        simulator.chargeTime(random.nextLong(maxDelayNanos));
      }
      content.read((int) position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      beginChange(path);
      long growth = position + source.remaining() - getSize();
      long excess = growth > 0 ? Math.max(0, growth - getFreeBytes()) : 0;
      byte[] data = new byte[(int) Math.max(0, source.remaining() - excess)];
      source.get(data);
      boolean wasSynced = content.isSynced();
      content.write(Math.toIntExact(position), data);
      writtenByteCount += data.length;
      if (data.length > 0) {
        recentWrites.add(new ContentWrite(content, (int) position, data.length, wasSynced));
      }
      if (recentWrites.size() > MAX_RECORDED_WRITE_COUNT) {
        recentWrites.remove();
      }
      if (excess > 0) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      beginChange(path);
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
      beginAccess();
      if (isClosed) {
        throw new IOException(path + " is closed");
      }
    }
  }
}
