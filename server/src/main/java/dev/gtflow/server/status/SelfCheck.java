package dev.gtflow.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests that this node can open, write, sync and read a file in its data directory. A node that
 * fails gets no tasks, and counts as failed in the fault tolerance. Main loop only.
 */
public final class SelfCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SelfCheck.class);
  private static final String PATH = "health-check";
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Polls are counted instead of time, so that a pause of the process is not a disk fault. */
  private static final int TIMEOUT_POLL_COUNT = 3;

  private final Environment environment;
  private final long reservedBytes;
  private final Supplier<Optional<String>> storeFault;
  private final Consumer<String> faultListener;
  private final EventLoop diskLoop;
  private CompletableFuture<Boolean> check = CompletableFuture.completedFuture(true);
  private int pendingPollCount;
  private int missingPassCount;
  private String fault = NodeInfo.STARTING;

  /** Accessed on the disk loop only. */
  private boolean hasCreatedFile;

  /** {@code faultListener} receives each change of the fault, which is empty after a success. */
  public SelfCheck(
      Environment environment,
      long reservedBytes,
      Supplier<Optional<String>> storeFault,
      Consumer<String> faultListener) {
    this.storeFault = storeFault;
    this.environment = environment;
    this.reservedBytes = reservedBytes;
    this.faultListener = faultListener;
    diskLoop = environment.createLoop("self-check");
    faultListener.accept(fault);
  }

  /** A server checks continually. Hundreds of workers may share a disk, so they check on demand. */
  public void start(NodeRole role) {
    Futures.reportFailure(runCheck());
    schedulePoll(role);
  }

  /** Starts a check unless one is running, and completes with whether it succeeded. */
  public CompletableFuture<Boolean> runCheck() {
    if (check.isDone()) {
      pendingPollCount = 0;
      check =
          CompletableFuture.supplyAsync(this::findDiskFault, diskLoop)
              .thenApplyAsync(
                  result -> {
                    // A disk that has timed out must be quick several times in a row.
                    missingPassCount =
                        pendingPollCount > 0 && missingPassCount > 0
                            ? TIMEOUT_POLL_COUNT
                            : Math.max(0, missingPassCount - 1);
                    if (missingPassCount == 0) {
                      setFault(result.isEmpty() ? storeFault.get().orElse("") : result);
                    }
                    return fault.isEmpty();
                  },
                  environment.getMainLoop());
    }
    return check;
  }

  /** Returns why the last check failed, or an empty string. */
  public String getFault() {
    return fault;
  }

  private void schedulePoll(NodeRole role) {
    environment
        .getMainLoop()
        .schedule(
            environment.getMainLoop().getAlignedDelayNanos(POLL_INTERVAL_NANOS),
            () -> {
              if (!check.isDone() && ++pendingPollCount == TIMEOUT_POLL_COUNT) {
                missingPassCount = TIMEOUT_POLL_COUNT;
                setFault(
                    "disk does not respond: a write has taken over " + TIMEOUT_POLL_COUNT + " s");
              } else if (role == NodeRole.SERVER || !fault.isEmpty()) {
                Futures.reportFailure(runCheck());
              }
              schedulePoll(role);
            });
  }

  private void setFault(String newFault) {
    if (!newFault.equals(fault)) {
      if (!newFault.isEmpty() || !fault.equals(NodeInfo.STARTING)) {
        LOG.warn("self-check: {}", newFault.isEmpty() ? "the fault has ended" : newFault);
      }
      fault = newFault;
      faultListener.accept(fault);
    }
  }

  private String findDiskFault() {
    Disk disk = environment.getDisk();
    try {
      if (hasCreatedFile && !disk.exists(PATH)) {
        return "data directory was deleted or unmounted; restart the node";
      }
      if (disk.getFreeBytes() < reservedBytes) {
        return "disk is full: under " + reservedBytes + " bytes are free";
      }
      try (DiskFile file = disk.open(PATH)) {
        hasCreatedFile = true;
        file.write(0, ByteBuffer.allocate(Long.BYTES));
        file.sync();
        file.read(0, ByteBuffer.allocate(Long.BYTES));
      }
      return "";
    } catch (IOException e) {
      return "data directory is not usable: " + e.getMessage();
    }
  }
}
