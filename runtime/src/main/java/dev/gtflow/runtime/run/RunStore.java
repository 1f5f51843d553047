package dev.gtflow.runtime.run;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.compaction.CompactionPolicy;
import dev.gtflow.runtime.run.compaction.RunInventory;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.ChunkedBytes;
import dev.gtflow.runtime.run.format.ColumnSummary;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.manifest.Manifest;
import dev.gtflow.runtime.run.manifest.RunLocation;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.BackgroundReads;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.Lookup;
import dev.gtflow.runtime.run.read.ReadWaiter;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReader;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A task's sorted entries, as immutable runs. Task loop only.
 *
 * <p>A manifest names only durable runs, and logs are trimmed only for a manifest that is durable
 * in the task's fenced checkpoint log. Every later owner therefore finds that manifest or a newer
 * one, with all its runs, whatever a superseded owner still writes or merges.
 */
public final class RunStore {
  private final RunContext context;
  private final HashRange range;
  private final ExpiryTimes expiryTimes;
  private final RunReader reader;
  private final CompactionPolicy policy;
  private final List<LevelLog> logs;
  private final RunMaintenance maintenance;

  private Map<LogId, Long> inheritedIndexes;
  private long flushNumber;
  private boolean hasNewManifest;
  private boolean isBacklogged;
  private long flushedBytes;
  private long waitCount;
  private long waitNanos;

  private RunStore(RunContext context, Manifest manifest) {
    this.context = context;
    range = manifest.range();
    flushNumber = manifest.flushNumber();

    expiryTimes = new ExpiryTimes(manifest.expiryTimes());
    RunServices services = context.services();
    reader =
        new RunReader(
            services.fetcher(),
            services.pageCache(),
            new TimedWaiter(),
            expiryTimes,
            context.settings().pageBytes(),
            context.settings().chunkBytes());
    reader.setReferences(openReferences(manifest, range));
    policy =
        new CompactionPolicy(
            context.settings(), range, manifest.sweepHash(), context.loop().nowNanos());
    logs =
        IntStream.range(0, Logged.LEVEL_COUNT)
            .mapToObj(level -> new LevelLog(context, level, () -> handleOpenedLog(level)))
            .toList();
    maintenance =
        new RunMaintenance(context, reader, expiryTimes, policy, logs, this::handleChange);
    inheritedIndexes = maintenance.getInventory().listInheritedIndexes();
  }

  public static RunStore create(RunContext context, HashRange range) {
    return new RunStore(context, Manifest.createEmpty(range));
  }

  /**
   * Opens a store without any I/O. {@code manifest} must be the last one in the checkpoint log,
   * since the runs of earlier ones may be trimmed. Without {@link #start}, it may be another
   * task's.
   */
  public static RunStore restore(RunContext context, Bytes manifest) {
    return new RunStore(context, Manifest.decode(manifest));
  }

  /**
   * Shares the records of {@code hashes} in another task's manifest. This store must own those
   * hashes, and must never have had a record of that task's keys. The other task's logs must keep
   * what {@link #getInheritedIndexes} names. The caller advances the expiry times to that task's.
   */
  public void inheritRuns(Bytes parentManifest, HashRange hashes) {
    List<RunReference> references = new ArrayList<>(reader.getReferences());
    Manifest parent = Manifest.decode(parentManifest);
    if (maintenance.getInventory().listLevel(Logged.BASE_LEVEL).isEmpty()) {
      // The parent's base can be trimmed only in its order, which starts at that hash.
      policy.startSweepsAt(parent.sweepHash());
    }
    references.addAll(openReferences(parent, hashes));
    reader.setReferences(references);
    inheritedIndexes = maintenance.getInventory().listInheritedIndexes();
    hasNewManifest = true;
    maintenance.startDueWork();
  }

  /**
   * Follows {@link #inheritRuns}, and adds the flushes that the parent's manifest lacks as this
   * store's own. Returns the number of the last flush.
   */
  public long inheritFlushes(RunStore parent, HashRange hashes) {
    List<RunReference> references = parent.reader.getReferences();
    for (int index = references.size() - 1; index >= 0; index--) {
      Run run = references.get(index).run();
      if (parent.maintenance.isPendingFlush(run)) {
        Run copy = new Run(run.getDescriptor(), run.getContent());
        maintenance.addFlush(new RunReference(copy, hashes), ++flushNumber, new BitSet());
      }
    }
    updateBacklog();
    return flushNumber;
  }

  /** Starts to store flushes and to merge runs. The task must have recovered its checkpoint log. */
  public void start() {
    maintenance.start();
    isBacklogged = policy.isBacklogged(maintenance.getInventory());
  }

  /** Stops all work, and frees the store's memory. */
  public void close() {
    maintenance.close();
    reader.setReferences(List.of());
  }

  public HashRange getRange() {
    return range;
  }

  /** Returns whether the store has no run, so that every look-up would find nothing. */
  public boolean isEmpty() {
    return reader.getReferences().isEmpty();
  }

  /**
   * Returns whether a read may block. It becomes true in {@link #addFlush}, before the action that
   * drops a run from memory.
   */
  public boolean hasStoredRuns() {
    RunInventory inventory = maintenance.getInventory();
    return !inventory.listLogged().isEmpty() || !maintenance.fitsInline();
  }

  /**
   * Returns, for each log of another task, the first entry that a restore of this store may need.
   */
  public Map<LogId, Long> getInheritedIndexes() {
    return inheritedIndexes;
  }

  /**
   * Bounds the inline runs, and the recent pages. {@link #addFlush} must follow in the same action.
   */
  public void limitMemory(long byteCount) {
    policy.limitInlineBytes(byteCount);
    reader.limitRecentBytes(byteCount);
  }

  public RunWriter startFlush() {
    RunSettings settings = context.settings();
    return new RunWriter(
        context.random().nextLong(), range, settings.pageBytes(), settings.chunkBytes());
  }

  /**
   * Makes the writes readable at once, and durable in the background. Returns the flush's number.
   */
  public long addFlush(RunWriter writer) {
    flushNumber++;
    Optional<RunWriter.Result> flush = writer.finish();
    if (flush.isPresent()) {
      Run run = new Run(flush.get().descriptor(), new Run.InMemory(flush.get().content()));
      flushedBytes += run.getDescriptor().byteCount();
      maintenance.addFlush(new RunReference(run, range), flushNumber, writer.getFilteredColumns());
      updateBacklog();
    } else {
      context.loop().execute(this::handleChange);
    }
    return flushNumber;
  }

  /** Returns whether the task must take no more input, until storing and merging have caught up. */
  public boolean isBacklogged() {
    return isBacklogged;
  }

  /** Returns whether a manifest would differ from the last one, apart from its expiry times. */
  public boolean hasNewManifest() {
    return hasNewManifest;
  }

  /** Returns the present manifest. Checkpoints must hold manifests in the order of these calls. */
  public ManifestSnapshot takeManifest() {
    hasNewManifest = false;
    long durableFlushNumber =
        maintenance.findOldestPendingFlushNumber().map(number -> number - 1).orElse(flushNumber);
    List<Manifest.Reference> references =
        reader.getReferences().stream()
            .filter(reference -> !maintenance.isPendingFlush(reference.run()))
            .map(RunStore::describeReference)
            .toList();
    Manifest manifest =
        new Manifest(
            range, durableFlushNumber, references, policy.getSweepHash(), expiryTimes.toMap());
    return new ManifestSnapshot(
        manifest.encode(),
        durableFlushNumber,
        computeTrimIndexes(),
        maintenance.getInventory().listInheritedIndexes());
  }

  /** Trims the runs that {@code manifest}, whose checkpoint must be durable, no longer needs. */
  public void confirmManifest(ManifestSnapshot manifest) {
    inheritedIndexes = manifest.inheritedIndexes();
    for (int level = 0; level < logs.size(); level++) {
      logs.get(level).trim(manifest.trimIndexes()[level]);
    }
  }

  /**
   * Deletes the column's entries whose expiry is at most {@code time}, also those of later flushes.
   */
  public void advanceExpiry(int column, long time) {
    expiryTimes.advanceTime(column, Math.min(time, RunWriter.NO_EXPIRY - 1));
  }

  /** Deletes the column in all keys, for good: its number cannot be used again. */
  public void dropColumn(int column) {
    expiryTimes.advanceTime(column, RunWriter.NO_EXPIRY);
    hasNewManifest = true;
  }

  /** See {@link ReadWaiter#runTransfer}. */
  public void runTransfer(Runnable transfer) {
    context.waiter().runTransfer(transfer);
  }

  /** Sets the result of {@code lookup}. It may block. */
  public void lookUp(Lookup lookup) {
    reader.lookUp(List.of(lookup));
  }

  /** Sets the results of {@code lookups}, whose pages are read in parallel. It may block. */
  public void lookUp(List<Lookup> lookups) {
    reader.lookUp(lookups);
  }

  public BackgroundReads getBackgroundReads() {
    return reader.getBackgroundReads();
  }

  /** Iterates from {@code from} up to, but excluding, {@code to} or the column's end. */
  public EntryCursor openCursor(
      int routingHash, Bytes key, int column, Bytes from, @Nullable Bytes to) {
    return reader.openKeyCursor(
        createAddress(routingHash, key, new Position(column, from)),
        to == null ? Position.createColumnEnd(column) : new Position(column, to));
  }

  /** Iterates over all columns of a key. */
  public EntryCursor openKeyCursor(int routingHash, Bytes key) {
    return reader.openKeyCursor(createAddress(routingHash, key, new Position()), Position.KEY_END);
  }

  /** Iterates over all keys of {@code hashes}, with large sequential reads. */
  public EntryCursor openScan(HashRange hashes) {
    return reader.openScan(hashes, reader::getReferences);
  }

  /**
   * Like {@link #openScan}, for only the flushes that no manifest can name yet. It never blocks.
   */
  public EntryCursor openFlushScan(HashRange hashes) {
    // The copies keep their content when the flushes are stored or merged.
    List<RunReference> flushes =
        reader.getReferences().stream()
            .filter(reference -> maintenance.isPendingFlush(reference.run()))
            .map(
                reference ->
                    new RunReference(
                        new Run(reference.run().getDescriptor(), reference.run().getContent()),
                        reference.range()))
            .toList();
    return reader.openScan(hashes, () -> flushes);
  }

  /** Returns the size of the column's records in all runs, including those that are hidden. */
  public long sumColumnBytes(int column) {
    return RunReference.listRuns(reader.getReferences()).stream()
        .flatMap(run -> run.getDescriptor().columns().stream())
        .filter(summary -> summary.column() == column)
        .mapToLong(ColumnSummary::byteCount)
        .sum();
  }

  /** Like {@link #sumColumnBytes}, but counts only this store's share of a shared run. */
  public long estimateOwnColumnBytes(int column) {
    double byteCount = 0;
    for (RunReference reference : reader.getReferences()) {
      for (ColumnSummary summary : reference.run().getDescriptor().columns()) {
        byteCount +=
            summary.column() == column
                ? reference.computeShare() * (double) summary.byteCount()
                : 0;
      }
    }
    return Math.round(byteCount);
  }

  /** Frees the pages that earlier reads have left, and returns whether there were any. */
  public boolean tryDropRecentPages() {
    return reader.tryDropRecentPages();
  }

  public RunStatistics getStatistics() {
    List<RunReference> references = reader.getReferences();
    return new RunStatistics(
        RunReference.listRuns(references).size(),
        RunReference.sumRunBytes(references),
        reader.getHeapBytes(),
        policy.computeDebtBytes(maintenance.getInventory()),
        reader.getLookupCount(),
        reader.getReadPageCount(),
        waitCount,
        waitNanos,
        flushedBytes,
        maintenance.getMergedBytes());
  }

  private static Address createAddress(int routingHash, Bytes key, Position position) {
    return new Address(Integer.toUnsignedLong(routingHash), Bytes.wrap(key.toArray()), position);
  }

  private static Manifest.Reference describeReference(RunReference reference) {
    Run run = reference.run();
    RunLocation location =
        run.getContent() instanceof Run.InMemory memory
            ? new RunLocation.Inline(Bytes.concatenate(memory.bytes().chunks()))
            : ((Run.InLog) run.getContent()).location();
    return new Manifest.Reference(run.getDescriptor(), location, reference.range());
  }

  private List<RunReference> openReferences(Manifest manifest, HashRange hashes) {
    Map<RunDescriptor, Run> runs = new HashMap<>();
    List<RunReference> references = new ArrayList<>();
    for (Manifest.Reference stored : manifest.references()) {
      stored
          .range()
          .intersect(hashes)
          .ifPresent(
              part ->
                  references.add(
                      new RunReference(
                          runs.computeIfAbsent(stored.run(), unused -> openRun(stored)), part)));
    }
    return references;
  }

  private Run openRun(Manifest.Reference stored) {
    if (stored.location() instanceof Logged location) {
      return new Run(
          stored.run(), new Run.InLog(location.createLogId(context.task().jobId()), location));
    }
    Bytes content = ((RunLocation.Inline) stored.location()).content().compact();
    return new Run(
        stored.run(),
        new Run.InMemory(ChunkedBytes.split(content, context.settings().chunkBytes())));
  }

  /** A run that is being written, or will be, starts at or above its log's write index. */
  private long[] computeTrimIndexes() {
    RunInventory inventory = maintenance.getInventory();
    long[] indexes = new long[logs.size()];
    for (int level = 0; level < indexes.length; level++) {
      long index = logs.get(level).getWriteIndex();
      for (RunReference reference : inventory.listLevel(level)) {
        index = Math.min(index, ((Run.InLog) reference.run().getContent()).location().firstIndex());
      }

      indexes[level] = index;
    }
    return indexes;
  }

  /** An earlier owner may have failed before a trim, or before a manifest named its last runs. */
  private void handleOpenedLog(int level) {
    if (computeTrimIndexes()[level] > logs.get(level).getFirstIndex()) {
      handleChange();
    }
  }

  private void handleChange() {
    hasNewManifest = true;
    updateBacklog();
    context.onChange().run();
  }

  private void updateBacklog() {
    isBacklogged = maintenance.hasFlushBacklog() || policy.isBacklogged(maintenance.getInventory());
  }

  /** Every wait of a look-up starts with {@link #runRead}, which therefore counts it. */
  private final class TimedWaiter implements ReadWaiter {
    @Override
    public void await(CompletableFuture<?> read) {
      long startNanos = context.loop().nowNanos();
      context.waiter().await(read);
      waitNanos += context.loop().nowNanos() - startNanos;
    }

    @Override
    public <T> T runRead(Function<Runnable, T> read) {
      long startNanos = context.loop().nowNanos();
      T result = context.waiter().runRead(read);
      waitCount++;
      waitNanos += context.loop().nowNanos() - startNanos;
      return result;
    }
  }
}
