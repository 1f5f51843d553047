package dev.gtflow.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Rewrites generated lines as JSON objects, so that an invalid line stays invalid. Each line has
 * its own member order, which is random but depends only on the line.
 */
final class JsonConverter implements LineConsumer {
  private static final byte[][] TELEMETRY_NAMES =
      formatNames(
          "truckId,seq,timeMs,lat,lon,odometerM,fuelMl,speedKph,ignition,cargoTempC,planId");
  private static final byte[][] PLAN_NAMES =
      formatNames("truckId,planId,customerId,rateCentsPerKm,minLat,minLon,maxLat,maxLon");
  private static final int CUSTOMER_INDEX = 2;
  private static final int MAX_ADDED_BYTES = 256;
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private final LineConsumer consumer;
  private final CRC32C checksum = new CRC32C();
  private final int[] fieldStarts = new int[TELEMETRY_NAMES.length + 1];
  private final int[] memberOrder = new int[TELEMETRY_NAMES.length];
  private ByteBuffer json = ByteBuffer.allocate(0);

  JsonConverter(LineConsumer consumer) {
    this.consumer = consumer;
  }

  /** Returns the index of the value of {@code truckId} in a converted line, after its quote. */
  static int findKeyStart(byte[] bytes, int offset, int length) {
    byte[] name = TELEMETRY_NAMES[0];
    for (int index = offset; index < offset + length - name.length; index++) {
      if (bytes[index] == '"'
          && Arrays.equals(bytes, index, index + name.length, name, 0, name.length)) {
        return index + name.length + 1;
      }
    }
    return offset;
  }

  @Override
  public void acceptLine(Source source, long scheduledNanos, byte[] bytes, int offset, int length) {
    byte[][] names = source == Source.TELEMETRY ? TELEMETRY_NAMES : PLAN_NAMES;
    int end = offset + length;
    int fieldCount = 0;
    fieldStarts[0] = offset;
    for (; fieldCount < names.length && fieldStarts[fieldCount] <= end; fieldCount++) {
      fieldStarts[fieldCount + 1] = Words.findByte(bytes, fieldStarts[fieldCount], end, ',') + 1;
    }
    // A syntax error before the key would hide it, and the line's order would be unspecified.
    boolean isMalformed = false;
    for (int field = 1; field < fieldCount; field++) {
      isMalformed |= isMalformedValue(bytes, field, isIdentifier(source, field));
    }
    checksum.reset();
    checksum.update(bytes, offset, length);
    SplittableRandom random = new SplittableRandom(checksum.getValue());
    for (int index = 0; index < fieldCount; index++) {
      int other = isMalformed ? index : (int) (((random.nextLong() >>> 32) * (index + 1)) >>> 32);
      memberOrder[index] = memberOrder[other];
      memberOrder[other] = index;
    }
    json =
        json.capacity() < length + MAX_ADDED_BYTES
            ? ByteBuffer.allocate(length + MAX_ADDED_BYTES)
            : json.clear();
    for (int member = 0; member < fieldCount; member++) {
      int field = memberOrder[member];
      int fieldLength = fieldStarts[field + 1] - 1 - fieldStarts[field];
      if (fieldLength > 0 || random.nextBoolean()) {
        json.put((byte) (json.position() == 0 ? '{' : ',')).put(names[field]);
        appendValue(bytes, fieldStarts[field], fieldLength, isIdentifier(source, field));
      }
    }
    // Surplus fields follow the object.
    int surplusStart = fieldStarts[fieldCount] - 1;
    json.put((byte) '}').put(bytes, surplusStart, end - surplusStart);
    consumer.acceptLine(source, scheduledNanos, json.array(), 0, json.position());
  }

  private static byte[][] formatNames(String names) {
    return Stream.of(names.split(",", -1))
        .map(name -> ("\"" + name + "\":").getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private static boolean isIdentifier(Source source, int field) {
    return field == 0 || (source == Source.PLANS && field == CUSTOMER_INDEX);
  }

  private boolean isMalformedValue(byte[] bytes, int field, boolean isIdentifier) {
    int start = fieldStarts[field];
    int last = fieldStarts[field + 1] - 2;
    return start <= last
        && (bytes[start] < '-' || bytes[last] == '.' || (!isIdentifier && bytes[start] > '9'));
  }

  private void appendValue(byte[] bytes, int start, int length, boolean isIdentifier) {
    if (length == 0) {
      json.put(NULL);
    } else if (isIdentifier || bytes[start] == '\t') {
      // Outside a string, JSON would accept the tab.
      json.put((byte) '"').put(bytes, start, length).put((byte) '"');
    } else {
      json.put(bytes, start, length);
    }
  }
}
