package dev.gtflow.protocol.ingest;

import java.util.zip.CRC32C;

/** A mutable {@link StreamPosition}. */
public final class RunningPosition {
  private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

  private final CRC32C checksum = new CRC32C();
  private long recordCount;

  public RunningPosition(StreamPosition start) {
    recordCount = start.recordCount();
    // CRC32C has no setter. Run its register 32 steps backward to find the four bytes that lead
    // from the initial state to start.hash().
    int register = ~start.hash();
    for (int step = 0; step < Integer.SIZE; step++) {
      register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
    }
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      checksum.update(~register >>> shift);
    }
  }

  /** Adds {@code addedCount} length-prefixed records. */
  public void addRecords(byte[] array, int offset, int length, int addedCount) {
    checksum.update(array, offset, length);
    recordCount += addedCount;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public StreamPosition toPosition() {
    return new StreamPosition(recordCount, (int) checksum.getValue());
  }
}
