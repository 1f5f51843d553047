package dev.gtflow.runtime.run.format;

import static dev.gtflow.runtime.run.format.PageLayout.NO_EXPIRY;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.IndexEncoder.Separator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns ascending records into a run: partitions, each of data pages and their index, and then the
 * top index. It omits keys without records, and tombstones that change nothing. Its memory is a few
 * pages and the top index.
 */
public final class RunEncoder {
  /** A page ends within a key only at this multiple of its size, so most separators are a hash. */
  private static final int MAX_PAGE_FACTOR = 3;

  /** The top index stays in memory, so it must be small also if separators are long. */
  private static final int MIN_PARTITION_PAGE_COUNT = 16;

  private static final Separator FIRST_SEPARATOR = new Separator(0, Bytes.EMPTY, Bytes.EMPTY);

  private final long runId;
  private final int pageBytes;
  private final BitSet filteredColumns;
  private final ChunkWriter output;
  private final PageEncoder page = new PageEncoder();
  private final SubkeyBounds subkeyBounds;
  private final IndexEncoder partitionIndex = new IndexEncoder();
  private final IndexEncoder topIndex = new IndexEncoder();
  private Separator pageSeparator = FIRST_SEPARATOR;
  private Separator partitionSeparator = FIRST_SEPARATOR;
  private long[] fingerprints = new long[16];
  private int fingerprintCount;
  private long keyFingerprint;
  private ColumnSummary.@Nullable Builder[] columns = new ColumnSummary.Builder[4];
  private long keyCount;
  private long keyStartOffset;
  private long maxKeyBytes;
  private long hash;
  private long firstEncodedHash;
  private long lastEncodedHash;
  private byte[] key = new byte[32];
  private int keyLength;
  private boolean hasKeyRecords;
  private boolean isCovering;

  /**
   * Creates an encoder.
   *
   * @param filteredColumns those whose subkeys enter the filters; it may grow between keys
   * @param consumer receives the run in chunks of {@code chunkBytes}; the last may be shorter
   */
  public RunEncoder(
      long runId, int pageBytes, int chunkBytes, BitSet filteredColumns, Consumer<Bytes> consumer) {
    this.filteredColumns = filteredColumns;
    subkeyBounds = new SubkeyBounds(filteredColumns);
    this.runId = runId;
    this.pageBytes = pageBytes;
    output = new ChunkWriter(runId, chunkBytes, consumer);
  }

  public long getByteCount() {
    return output.getOffset() + page.getSize();
  }

  /** {@code keyHash} is the unsigned routing hash. */
  public void startKey(long keyHash, byte[] source, int offset, int length) {
    if (length > key.length) {
      key = new byte[2 * length];
    }
    System.arraycopy(source, offset, key, 0, length);
    keyLength = length;
    hash = keyHash;
    hasKeyRecords = false;
    isCovering = false;
  }

  /** See {@link PageDecoder#coversSuccessors} for {@code covers}. */
  public void addPut(
      Position position,
      boolean covers,
      int schema,
      long expiry,
      byte[] value,
      int offset,
      int length) {
    long attributes =
        Integer.toUnsignedLong(schema) << PageLayout.SCHEMA_SHIFT
            | (covers ? PageLayout.COVERS : 0)
            | (expiry == NO_EXPIRY ? 0 : PageLayout.EXPIRES);
    preparePage(position);
    int start = page.getSize();
    page.addRecord(position, attributes, expiry, value, offset, length);
    indexRecord(position, RecordKind.PUT, covers);
    isCovering = covers;
    ColumnSummary.Builder column = getColumn(position.getColumn());
    column.putCount++;
    column.byteCount += page.getSize() - start;
    if (expiry != NO_EXPIRY) {
      column.expiringBytes += page.getSize() - start;
      column.minExpiry = Math.min(column.minExpiry, expiry);
      column.maxExpiry = Math.max(column.maxExpiry, expiry);
    }
  }

  /**
   * Copies the records that {@link PageDecoder#skipSimilarRecords} skips, as many as fit into the
   * page. The last record that was added must be the present one of {@code source}.
   */
  public void addSimilarRecords(PageDecoder source, Position limit) {
    if (filteredColumns.get(source.getPosition().getColumn())) {
      return;
    }
    int start = source.getRecordEnd();
    int count = source.skipSimilarRecords(limit, MAX_PAGE_FACTOR * pageBytes - page.getSize());
    if (count > 0) {
      int length = source.getRecordEnd() - start;
      page.addEncodedRecords(start, source);
      subkeyBounds.addRecord(source.getPosition(), source.getKind(), isCovering);
      ColumnSummary.Builder column = getColumn(source.getPosition().getColumn());
      column.putCount += source.getKind() == RecordKind.PUT ? count : 0;
      column.deletionCount += source.getKind() == RecordKind.PUT ? 0 : count;
      column.byteCount += length;
    }
  }

  /** See {@link RunWriter#tryPutSimilar}. */
  boolean tryAddSimilarPut(
      int columnId, long previousPrefix, long prefix, byte[] source, int offset) {
    int start = page.getSize();
    if (start >= MAX_PAGE_FACTOR * pageBytes
        || !page.acceptsSimilarRecord()
        || filteredColumns.get(columnId)) {
      return false;
    }
    page.addSimilarRecord(previousPrefix, prefix, source, offset);
    subkeyBounds.addSimilarRecord(prefix);
    ColumnSummary.Builder column = getColumn(columnId);
    column.putCount++;
    column.byteCount += page.getSize() - start;
    return true;
  }

  public void addDeletion(Position position, boolean covers) {
    if (!isCovering || !covers) {
      ColumnSummary.Builder column = addTombstone(position, RecordKind.DELETE, covers);
      column.rangeDeletionCount += covers ? 1 : 0;
      column.deletionCount += covers ? 0 : 1;
    }
  }

  /** Ends the range tombstone, if one is open, just below {@code position}. */
  public void addRangeEnd(Position position) {
    if (isCovering) {
      addTombstone(position, RecordKind.RANGE_END, false);
    }
  }

  /** Writes the remaining pages. A run without records has no bytes and no descriptor. */
  public Optional<RunDescriptor> finish() {
    if (keyCount == 0) {
      return Optional.empty();
    }
    endKey();
    finishPage(false);
    finishPartition();
    int topIndexBytes = output.writePage(topIndex.finishPage(new long[0]));
    output.finish();
    List<ColumnSummary> summaries = new ArrayList<>();
    for (int column = 0; column < columns.length; column++) {
      ColumnSummary.Builder builder = columns[column];
      if (builder != null) {
        summaries.add(builder.build(column));
      }
    }
    return Optional.of(
        new RunDescriptor(
            runId,
            output.getOffset(),
            topIndexBytes,
            new HashRange(firstEncodedHash, lastEncodedHash + 1),
            keyCount,
            maxKeyBytes,
            summaries));
  }

  private ColumnSummary.Builder addTombstone(Position position, RecordKind kind, boolean covers) {
    preparePage(position);
    int start = page.getSize();
    long attributes = kind.ordinal() | (covers ? PageLayout.COVERS : 0);
    page.addRecord(position, attributes, NO_EXPIRY, key, 0, 0);
    indexRecord(position, kind, covers);
    isCovering = covers;
    ColumnSummary.Builder column = getColumn(position.getColumn());
    column.byteCount += page.getSize() - start;
    return column;
  }

  /** Makes the page ready for a record of the present key. */
  private void preparePage(Position position) {
    if (!hasKeyRecords) {
      endKey();
      if (page.getSize() >= pageBytes && !page.isEmpty()) {
        Bytes separatorKey = hash == lastEncodedHash ? copyKey() : Bytes.EMPTY;
        startPage(new Separator(hash, separatorKey, Bytes.EMPTY));
      }
      hasKeyRecords = true;
      firstEncodedHash = keyCount == 0 ? hash : firstEncodedHash;
      lastEncodedHash = hash;
      keyCount++;
      addKeyToPage();
    } else if (page.getSize() >= MAX_PAGE_FACTOR * pageBytes) {
      Bytes separatorPosition = Bytes.wrap(Arrays.copyOf(position.bytes, position.length));
      startPage(new Separator(hash, copyKey(), separatorPosition));
      addKeyToPage();
    }
  }

  private void endKey() {
    maxKeyBytes = Math.max(maxKeyBytes, getByteCount() - keyStartOffset);
    keyStartOffset = getByteCount();
  }

  private void addKeyToPage() {
    page.startKey(hash, key, keyLength);
    long fingerprint = KeyFilter.computeFingerprint(hash, key, 0, keyLength);
    subkeyBounds.startKey(fingerprint);
    if (fingerprintCount == 0 || keyFingerprint != fingerprint) {
      addFingerprint(fingerprint);
    }
    keyFingerprint = fingerprint;
  }

  private void indexRecord(Position position, RecordKind kind, boolean covers) {
    subkeyBounds.addRecord(position, kind, covers);
    if (filteredColumns.get(position.getColumn())) {
      addFingerprint(KeyFilter.computeFingerprint(keyFingerprint, position));
    }
  }

  private void addFingerprint(long fingerprint) {
    if (fingerprintCount == fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, 2 * fingerprintCount);
    }
    fingerprints[fingerprintCount++] = fingerprint;
  }

  private void startPage(Separator separator) {
    finishPage(hasKeyRecords);
    pageSeparator = separator;
    int filterBytes = fingerprintCount * KeyFilter.BITS_PER_KEY / Byte.SIZE;
    if (partitionIndex.getSize() + filterBytes >= pageBytes
        && partitionIndex.getChildCount() >= MIN_PARTITION_PAGE_COUNT) {
      finishPartition();
      partitionSeparator = separator;
    }
  }

  private void finishPage(boolean isKeyContinued) {
    long offset = output.getOffset();
    partitionIndex.addChild(
        pageSeparator,
        offset,
        output.writePage(page.finishPage(isKeyContinued)),
        subkeyBounds.finishPage());
  }

  private void finishPartition() {
    long offset = output.getOffset();
    Bytes content = partitionIndex.finishPage(KeyFilter.buildWords(fingerprints, fingerprintCount));
    topIndex.addChild(partitionSeparator, offset, output.writePage(content), Bytes.EMPTY);
    fingerprintCount = 0;
  }

  private Bytes copyKey() {
    return Bytes.wrap(Arrays.copyOf(key, keyLength));
  }

  private ColumnSummary.Builder getColumn(int column) {
    if (column >= columns.length) {
      columns = Arrays.copyOf(columns, column + 1);
    }
    ColumnSummary.Builder builder = columns[column];
    if (builder == null) {
      builder = new ColumnSummary.Builder();
      columns[column] = builder;
    }
    return builder;
  }
}
