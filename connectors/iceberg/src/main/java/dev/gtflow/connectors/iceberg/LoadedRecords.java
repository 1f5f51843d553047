package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.Arrays;
import java.util.List;

/** Records of several files in memory, in the order of their positions. */
final class LoadedRecords {
  /** An index entry has the number of its part above the bits of its address. */
  private static final int PART_SHIFT = 44;

  private static final long ADDRESS_MASK = (1L << PART_SHIFT) - 1;

  /** Up to this many index slots for each record, direct addressing replaces a sort. */
  private static final int MAX_SPARSENESS = 4;

  interface RecordConsumer {
    void acceptRecord(long position, Text record);
  }

  /** The records of one file. */
  static final class Part {
    private final RecordSlabs slabs = new RecordSlabs();
    private long[] addresses = new long[16];
    private int recordCount;
    private long minPosition = Long.MAX_VALUE;
    private long maxPosition = -1;

    void addRecord(long position, Text record) {
      if (recordCount == addresses.length) {
        addresses = Arrays.copyOf(addresses, recordCount + recordCount / 2);
      }
      addresses[recordCount++] = slabs.addRecord(position, Times.NONE, record);
      minPosition = Math.min(minPosition, position);
      maxPosition = Math.max(maxPosition, position);
    }

    long getByteCount() {
      return slabs.getByteCount() + 2L * Long.BYTES * recordCount;
    }
  }

  private final RecordSlabs[] slabs;

  /** Has 0 for a position without a record. */
  private final long[] index;

  LoadedRecords(List<Part> parts) {
    slabs = parts.stream().map(part -> part.slabs).toArray(RecordSlabs[]::new);
    long recordCount = parts.stream().mapToLong(part -> part.recordCount).sum();
    long first = parts.stream().mapToLong(part -> part.minPosition).min().orElse(0);
    long last = parts.stream().mapToLong(part -> part.maxPosition).max().orElse(-1);
    boolean isDense = recordCount > 0 && last - first < MAX_SPARSENESS * recordCount;
    long[] positions =
        isDense
            ? new long[0]
            : parts.stream()
                .flatMapToLong(
                    part ->
                        Arrays.stream(part.addresses, 0, part.recordCount)
                            .map(part.slabs::getPosition))
                .sorted()
                .toArray();
    index = new long[isDense ? (int) (last - first + 1) : positions.length];
    for (int number = 0; number < parts.size(); number++) {
      Part part = parts.get(number);
      for (int record = 0; record < part.recordCount; record++) {
        long position = part.slabs.getPosition(part.addresses[record]);
        int slot = isDense ? (int) (position - first) : Arrays.binarySearch(positions, position);
        if (index[slot] != 0) {
          throw new ConnectorException(
              "two rows have the _position " + position + ", so another program has inserted one");
        }
        index[slot] = ((long) number << PART_SHIFT) | part.addresses[record];
      }
    }
  }

  void forEachRecord(RecordConsumer consumer) {
    for (int from = 0; from < index.length; from += RecordSlabs.PREFETCH_COUNT) {
      int end = Math.min(index.length, from + RecordSlabs.PREFETCH_COUNT);

      for (int slot = from; slot < end; slot++) {
        if (index[slot] != 0) {
          getSlabs(slot).prefetchEntry(index[slot] & ADDRESS_MASK);
        }
      }

      for (int slot = from; slot < end; slot++) {
        if (index[slot] != 0) {
          long address = index[slot] & ADDRESS_MASK;
          consumer.acceptRecord(
              getSlabs(slot).getPosition(address), getSlabs(slot).getRecord(address));
        }
      }
    }
  }

  private RecordSlabs getSlabs(int slot) {
    return slabs[(int) (index[slot] >>> PART_SHIFT)];
  }
}
