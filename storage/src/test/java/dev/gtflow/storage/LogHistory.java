package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives the successive owners of one log, and checks that they agree on one sequence of entries.
 */
final class LogHistory {
  private final TestCluster cluster;
  private final LogId id;
  private final SplittableRandom random;
  private final List<String> violations;
  private final List<Owner> owners = new ArrayList<>();
  private final NavigableMap<Long, Bytes> releasedEntries = new TreeMap<>();
  private final NavigableMap<Long, Long> recoveredEndByEpoch = new TreeMap<>();
  private final Set<Long> trimIndexes = new HashSet<>(Set.of(0L));

  LogHistory(TestCluster cluster, LogId id, List<String> violations) {
    this.cluster = cluster;
    this.id = id;
    this.violations = violations;
    random = cluster.simulator.createRandom();
  }

  /** Starts a takeover. Earlier owners keep running until the log tells them to stop. */
  Owner startOwner(TestServer server) {
    Owner owner = new Owner(server, cluster.controller.assignTask(id.task(), server.getId()));
    owners.add(owner);
    server.openLog(id, owner.epoch, () -> owner.log = null).thenAccept(owner::handleOpen);
    return owner;
  }

  Owner getLatestOwner() {
    return owners.get(owners.size() - 1);
  }

  /** Returns the owners that believe that they hold the log. */
  List<Owner> listActiveOwners() {
    return owners.stream().filter(Owner::isActive).toList();
  }

  private void checkCondition(boolean condition, String violation) {
    if (!condition) {
      violations.add("lost: log " + id + ": " + violation);
    }
  }

  /** One epoch. */
  final class Owner {
    private final TestServer server;
    private final SimulatedProcess process;
    private final long epoch;
    private @Nullable Log log;
    private long releasedEndIndex;
    private int pendingCount;

    Owner(TestServer server, long epoch) {
      this.server = server;
      this.process = server.getProcess();
      this.epoch = epoch;
    }

    TestServer getServer() {
      return server;
    }

    String describeStall() {
      return "epoch "
          + epoch
          + " on "
          + server.getId()
          + ", "
          + server.getStorage().getLogService().findStallCause(id).orElse("no cause")
          + ", "
          + cluster.controller.getSegmentList(id);
    }

    boolean isActive() {
      return log != null && process.isAlive();
    }

    /** Returns whether the log is open and all operations on it have completed. */
    boolean isIdle() {
      return log != null && pendingCount == 0;
    }

    void appendEntry() {
      byte[] entry = new byte[random.nextInt(random.nextInt(10) == 0 ? 3000 : 60)];
      random.nextBytes(entry);
      runOperation(
          open -> {
            long index = open.getEndIndex();
            return open.append(Bytes.wrap(entry))
                .thenRun(() -> releaseEntry(index, Bytes.wrap(entry)));
          });
    }

    void trimEntries() {
      long index = Math.max(0, releasedEndIndex - random.nextInt(12));
      trimIndexes.add(index);
      runOperation(
          open -> {
            open.trim(index);
            return CompletableFuture.completedFuture(null);
          });
    }

    void confirmOwnership() {
      boolean isLatest = recoveredEndByEpoch.higherKey(epoch) == null;
      runOperation(
          open ->
              open.confirmOwnership()
                  .thenRun(
                      () ->
                          checkCondition(
                              isLatest, "superseded epoch " + epoch + " was confirmed")));
    }

    void readAllEntries() {
      runOperation(open -> readEntries(open, open.getFirstIndex(), releasedEndIndex));
      if (id.kind() == LogId.Kind.STATE) {
        runOperation(this::readRanges);
      }
    }

    /** Like a reader of pages, it repeats a read as a verified one if the bytes are wrong. */
    private CompletableFuture<Void> readRanges(Log open) {
      List<CompletableFuture<Void>> reads = new ArrayList<>();
      releasedEntries
          .subMap(Math.min(open.getFirstIndex(), releasedEndIndex), releasedEndIndex)
          .forEach(
              (index, entry) -> {
                if (!entry.isEmpty() && random.nextBoolean()) {
                  int offset = random.nextInt(entry.length());
                  int length = 1 + random.nextInt(entry.length() - offset);
                  CompletableFuture<Void> done = new CompletableFuture<>();
                  readRange(
                      open,
                      new EntryRange(id, index, entry.length(), offset, length),
                      entry.slice(offset, length),
                      false,
                      done);
                  reads.add(done);
                }
              });
      return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    private void readRange(
        Log open,
        EntryRange range,
        Bytes expected,
        boolean isVerified,
        CompletableFuture<Void> done) {
      Consumer<Bytes> checkResult =
          result -> {
            if (!isVerified && !result.equals(expected)) {
              readRange(open, range, expected, true, done);
            } else {
              checkCondition(result.equals(expected), "epoch " + epoch + " misread " + range);
              done.complete(null);
            }
          };
      server
          .getStorage()
          .getLogService()
          .getRangeReader()
          .readRanges(
              List.of(range),
              isVerified,
              () -> log == null || (range.index() < open.getFirstIndex() && done.complete(null)),
              results -> process.getMainLoop().execute(() -> checkResult.accept(results.get(0))));
    }

    private void handleOpen(Log opened) {
      log = opened;
      releasedEndIndex = opened.getEndIndex();
      recoveredEndByEpoch.put(epoch, releasedEndIndex);
      checkCondition(
          trimIndexes.contains(opened.getFirstIndex()),
          "first index " + opened.getFirstIndex() + " was never a trim index");
      owners.forEach(Owner::checkSuccessors);
      readAllEntries();
    }

    private CompletableFuture<Void> readEntries(Log open, long fromIndex, long endIndex) {
      if (fromIndex >= endIndex) {
        return CompletableFuture.completedFuture(null);
      }
      return open.read(fromIndex, random.nextInt(100, 20_000))
          .thenCompose(
              entries -> {
                long index = fromIndex;
                for (Bytes entry : entries) {
                  releaseEntry(index++, entry);
                }
                return readEntries(open, Math.max(index, open.getFirstIndex()), endIndex);
              });
    }

    private void releaseEntry(long index, Bytes entry) {
      Bytes previous = releasedEntries.putIfAbsent(index, entry);
      checkCondition(
          previous == null || previous.equals(entry), "epoch " + epoch + " changed entry " + index);
      releasedEndIndex = Math.max(releasedEndIndex, index + 1);
      checkSuccessors();
    }

    private void checkSuccessors() {
      recoveredEndByEpoch
          .tailMap(epoch, false)
          .forEach(
              (successor, endIndex) ->
                  checkCondition(
                      endIndex >= releasedEndIndex,
                      "epoch "
                          + epoch
                          + " released entry "
                          + endIndex
                          + ", which epoch "
                          + successor
                          + " lacks"));
    }

    private void runOperation(Function<Log, CompletableFuture<Void>> operation) {
      pendingCount++;
      process
          .getMainLoop()
          .execute(
              () -> {
                if (log != null) {
                  operation
                      .apply(log)
                      .whenComplete((unused, failure) -> completeOperation(failure));
                } else {
                  completeOperation(null);
                }
              });
    }

    private void completeOperation(@Nullable Throwable failure) {
      checkCondition(failure == null, "an operation failed with " + failure);
      pendingCount--;
    }
  }
}
