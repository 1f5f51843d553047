package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that {@link KeySpiller} has moved to the spill file, in pages that each hold a range of
 * hashes. Memory has only each page's first hash and its earliest deadline of every timer.
 */
final class SpilledKeyIndex {
  /** Above every hash. */
  static final long END_HASH = Long.MAX_VALUE;

  private static final int PAGE_BYTES = 4096;
  private static final int PAGE_HANDLE_BYTES = 152;
  private static final int TIMER_HANDLE_BYTES = 40;

  /**
   * @param deadlines for each timer of the store; {@link Long#MAX_VALUE} if it is not set
   */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(int hash, long[] deadlines, Text content) {}

  /** Its content is in {@code bytes} if the disk has refused a block. */
  @SuppressWarnings("ArrayRecordComponent") // Comparators order the pages.
  private record Page(
      long firstHash,
      int entryCount,
      long[] deadlines,
      CellSpiller.@Nullable Block block,
      byte @Nullable [] bytes) {}

  private final KeyedStore store;
  private final NavigableMap<Long, Page> pages = new TreeMap<>();
  private final List<NavigableSet<Page>> pagesByDeadline = new ArrayList<>();
  private long entryCount;

  SpilledKeyIndex(KeyedStore store) {
    this.store = store;
  }

  /** Returns the new timer's index. It must precede all entries. */
  int addTimer() {
    int timerIndex = pagesByDeadline.size();
    pagesByDeadline.add(
        new TreeSet<>(
            Comparator.<Page>comparingLong(page -> page.deadlines[timerIndex])
                .thenComparingLong(Page::firstHash)));
    return timerIndex;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getFirstDeadline(int timerIndex) {
    return entryCount == 0 || pagesByDeadline.get(timerIndex).isEmpty()
        ? Long.MAX_VALUE
        : pagesByDeadline.get(timerIndex).first().deadlines[timerIndex];
  }

  /** Removes one entry that has the deadline of {@link #getFirstDeadline}. */
  Entry takeEarliestEntry(int timerIndex) {
    Page page = pagesByDeadline.get(timerIndex).first();
    return requireNonNull(
        takeEntry(
            page.firstHash, entry -> entry.deadlines[timerIndex] == page.deadlines[timerIndex]));
  }

  /** Removes the first matching entry from the page that contains {@code hash}, if one does. */
  @Nullable Entry takeEntry(long hash, Predicate<Entry> isMatch) {
    Map.Entry<Long, Page> page = pages.floorEntry(hash);
    if (page == null) {
      return null;
    }
    byte[] bytes = readBytes(page.getValue());
    if (!containsHash(bytes, hash - page.getKey())) {
      return null;
    }
    List<Entry> entries = decodePage(page.getValue(), bytes);
    for (int index = 0; index < entries.size(); index++) {
      if (isMatch.test(entries.get(index))) {
        Entry taken = entries.remove(index);
        removePage(page.getValue());
        writePages(entries);
        return taken;
      }
    }
    return null;
  }

  /**
   * Adds the entries from {@code fromHash} to the end of its page to {@code result}, and returns
   * the next page's first hash, or {@link #END_HASH}.
   */
  long readEntries(long fromHash, List<Entry> result) {
    Long nextHash = pages.higherKey(fromHash);
    Map.Entry<Long, Page> page = pages.floorEntry(fromHash);
    if (page != null) {
      readPage(page.getValue()).stream()
          .filter(entry -> entry.hash >= fromHash)
          .forEach(result::add);
    }
    return nextHash == null ? END_HASH : nextHash;
  }

  /** Writes each affected page once. */
  void addEntries(List<Entry> added) {
    Map<Long, List<Entry>> entriesByPage = new TreeMap<>();
    for (Entry entry : added) {
      Long firstHash = pages.isEmpty() ? Long.valueOf(0) : pages.floorKey((long) entry.hash);
      entriesByPage
          .computeIfAbsent(
              firstHash == null ? pages.firstKey() : firstHash, unused -> new ArrayList<>())
          .add(entry);
    }
    entriesByPage.forEach(
        (firstHash, entries) -> {
          Page page = pages.get(firstHash);
          if (page != null) {
            entries.addAll(readPage(page));
            removePage(page);
          }
          entries.sort(Comparator.comparingInt(Entry::hash));
          writePages(entries);
        });
  }

  /** Writes the pages that the disk has refused, until it refuses again. */
  void spillResidentPages() {
    for (Page page : pages.values().stream().filter(each -> each.block == null).toList()) {
      if (store.spillFile.isWritable()) {
        List<Entry> entries = readPage(page);
        removePage(page);
        writePages(entries);
      }
    }
  }

  private byte[] readBytes(Page page) {
    return page.block == null ? requireNonNull(page.bytes) : store.spiller.readBlock(page.block);
  }

  /** Every new key is looked up, so this creates no entries. */
  private boolean containsHash(byte[] bytes, long relativeHash) {
    Decoder decoder = new Decoder().reset(bytes, 0, bytes.length);
    for (long hash = 0; decoder.getRemaining() > 0; ) {
      hash += decoder.readUnsigned();
      if (hash >= relativeHash) {
        return hash == relativeHash;
      }
      for (int index = 0; index < pagesByDeadline.size(); index++) {
        readDeadline(decoder);
      }
      decoder.readRaw(decoder.readLength());
    }
    return false;
  }

  private static long readDeadline(Decoder decoder) {
    return decoder.readBoolean() ? decoder.readLong() : Long.MAX_VALUE;
  }

  private List<Entry> readPage(Page page) {
    return decodePage(page, readBytes(page));
  }

  private List<Entry> decodePage(Page page, byte[] bytes) {
    Decoder decoder = new Decoder().reset(bytes, 0, bytes.length);
    List<Entry> entries = new ArrayList<>(page.entryCount);
    for (long hash = page.firstHash; decoder.getRemaining() > 0; ) {
      hash += decoder.readUnsigned();
      long[] deadlines = new long[pagesByDeadline.size()];
      for (int index = 0; index < deadlines.length; index++) {
        deadlines[index] = readDeadline(decoder);
      }
      entries.add(new Entry((int) hash, deadlines, Codecs.TEXT.read(decoder)));
    }
    return entries;
  }

  /** Writes sorted entries. Those with equal hashes stay in one page. */
  private void writePages(List<Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    long[] deadlines = new long[pagesByDeadline.size()];
    Arrays.fill(deadlines, Long.MAX_VALUE);
    Encoder encoder = new Encoder();
    long previousHash = entries.get(0).hash;
    for (Entry entry : entries) {
      encoder.writeUnsigned(entry.hash - previousHash);
      previousHash = entry.hash;
      for (int index = 0; index < deadlines.length; index++) {
        deadlines[index] = Math.min(deadlines[index], entry.deadlines[index]);
        encoder.writeBoolean(entry.deadlines[index] != Long.MAX_VALUE);
        if (entry.deadlines[index] != Long.MAX_VALUE) {
          encoder.writeLong(entry.deadlines[index]);
        }
      }
      Codecs.TEXT.write(encoder, entry.content);
    }
    int splitIndex = (entries.size() + 1) / 2;
    while (splitIndex < entries.size()
        && entries.get(splitIndex).hash == entries.get(splitIndex - 1).hash) {
      splitIndex++;
    }
    if (encoder.getLength() > PAGE_BYTES && splitIndex < entries.size()) {
      writePages(entries.subList(0, splitIndex));
      writePages(entries.subList(splitIndex, entries.size()));
      return;
    }
    CellSpiller.Block block =
        store.spiller.writeBlock(new Bytes(encoder.getArray(), 0, encoder.getLength()));
    byte[] bytes = block == null ? encoder.toByteArray() : null;
    addPage(new Page(entries.get(0).hash, entries.size(), deadlines, block, bytes));
  }

  private void addPage(Page page) {
    pages.put(page.firstHash, page);
    streamSetTimers(page).forEach(index -> pagesByDeadline.get(index).add(page));
    entryCount += page.entryCount;
    store.account.addBytes(estimateBytes(page));
  }

  private void removePage(Page page) {
    pages.remove(page.firstHash);
    streamSetTimers(page).forEach(index -> pagesByDeadline.get(index).remove(page));
    entryCount -= page.entryCount;
    store.account.addBytes(-estimateBytes(page));
    if (page.block != null) {
      store.spiller.freeBlock(page.block);
    }
  }

  private static IntStream streamSetTimers(Page page) {
    return IntStream.range(0, page.deadlines.length)
        .filter(index -> page.deadlines[index] != Long.MAX_VALUE);
  }

  private static long estimateBytes(Page page) {
    return PAGE_HANDLE_BYTES
        + (long) Long.BYTES * page.deadlines.length
        + TIMER_HANDLE_BYTES * streamSetTimers(page).count()
        + SlotArray.estimateBytes(page.bytes);
  }
}
