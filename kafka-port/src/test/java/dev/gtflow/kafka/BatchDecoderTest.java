package dev.gtflow.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.server.relay.KafkaBatch;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchDecoderTest {
  private static final Topic TEXT = createTopic(SourceKeyRule.ofField(',', 0));
  private static final Topic BINARY =
      createTopic(new SourceKeyRule(SourceKeyRule.Kind.BINARY_KEY, 0, 0));
  private static final byte[] KEY = {'k'};
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private final BatchDecoder decoder = new BatchDecoder();

  @ParameterizedTest
  @EnumSource
  void returnsTheValuesOfALargeBatch(CompressionType type) {
    List<String> lines = IntStream.range(0, 50_000).mapToObj(index -> "k," + index).toList();

    KafkaBatch batch =
        decodeBatch(
            TEXT,
            createBatch(
                type,
                lines.stream()
                    .map(line -> new SimpleRecord(KEY, line.getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new)));

    WireReader reader = new WireReader(batch.records());
    assertThat(batch.recordCount()).isEqualTo(lines.size());
    assertThat(lines.stream().map(line -> reader.readBytes().decodeUtf8()).toList())
        .isEqualTo(lines);
  }

  @ParameterizedTest
  @EnumSource
  void refusesAnExpandingBatchWithBoundedMemory(CompressionType type) {
    SimpleRecord[] records = new SimpleRecord[100];
    Arrays.fill(records, new SimpleRecord(KEY, new byte[1_000_000]));
    MemoryRecords batch = createBatch(type, records);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> decodeBatch(TEXT, batch)).isInstanceOf(RecordTooLargeException.class);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(4L * BatchDecoder.MAX_BATCH_BYTES);
  }

  @Test
  void refusesASnappyBlockThatDeclaresTwoGibibytes() {
    byte[] header = toArray(createBatch(CompressionType.SNAPPY, new SimpleRecord(KEY, KEY)));
    System.arraycopy(new byte[] {-1, -1, -1, -1, 7}, 0, header, HEADER_BYTES, 5);

    assertThatThrownBy(() -> decodeBatch(TEXT, repairChecksum(header)))
        .isInstanceOf(RecordTooLargeException.class);
  }

  @Test
  void limitsTheBatchesOfOneRequestTogether() {
    SimpleRecord[] records = new SimpleRecord[7];
    Arrays.fill(records, new SimpleRecord(KEY, new byte[1_000_000]));
    MemoryRecords batch = createBatch(CompressionType.ZSTD, records);

    decodeBatch(TEXT, batch);
    decoder.decodeBatch(TEXT, 1, batch);

    assertThatThrownBy(() -> decoder.decodeBatch(TEXT, 2, batch))
        .isInstanceOf(RecordTooLargeException.class);
  }

  @Test
  void refusesAnOversizedRecordAndAWrongChecksum() {
    byte[] value = new byte[RecordCursor.MAX_RECORD_BYTES];
    MemoryRecords batch = createBatch(CompressionType.NONE, new SimpleRecord(KEY, value));

    assertThat(decodeBatch(TEXT, batch).recordCount()).isEqualTo(1);
    assertThatThrownBy(() -> decodeBatch(BINARY, batch))
        .isInstanceOf(RecordTooLargeException.class);
    batch.buffer().put(100, (byte) 1);
    assertThatThrownBy(() -> decodeBatch(TEXT, batch)).isInstanceOf(CorruptRecordException.class);
  }

  @Test
  void encodesABinaryRecordWhoseChecksumOmitsTheTimestamp() {
    byte[] value = {1, 2};
    KafkaBatch batch =
        decodeBatch(BINARY, createBatch(CompressionType.NONE, new SimpleRecord(77, KEY, value)));
    KafkaBatch repeat =
        decodeBatch(BINARY, createBatch(CompressionType.NONE, new SimpleRecord(78, KEY, value)));

    assertThat(new WireReader(batch.records()).readBytes())
        .isEqualTo(
            Bytes.wrap(
                BinaryRecord.CODEC.encode(
                    new BinaryRecord(3, Optional.of(KEY), 77, Optional.of(value)))));
    assertThat(repeat.checksum()).isEqualTo(batch.checksum());
  }

  @ParameterizedTest
  @EnumSource
  void answersDamageBehindAValidChecksumWithAnErrorOfTheProtocol(CompressionType type) {
    byte[] original =
        toArray(
            createBatch(
                type,
                IntStream.range(0, 20)
                    .mapToObj(index -> new SimpleRecord(KEY, ("k," + index).getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new)));
    Random random = new Random(1);
    int refusalCount = 0;
    for (int attempt = 0; attempt < 3000; attempt++) {
      byte[] damaged = original.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        KafkaBatch batch = decodeBatch(attempt % 2 == 0 ? TEXT : BINARY, repairChecksum(damaged));
        assertThat(RecordCursor.countRecords(batch.records())).isEqualTo(batch.recordCount());
      } catch (ApiException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private KafkaBatch decodeBatch(Topic topic, MemoryRecords records) {
    decoder.startRequest();
    return decoder.decodeBatch(topic, 3, records);
  }

  private static MemoryRecords createBatch(CompressionType type, SimpleRecord... records) {
    return MemoryRecords.withIdempotentRecords(
        Compression.of(type).build(), 1, (short) 0, 0, records);
  }

  private static byte[] toArray(MemoryRecords records) {
    byte[] bytes = new byte[records.sizeInBytes()];
    records.buffer().get(bytes);
    return bytes;
  }

  private static MemoryRecords repairChecksum(byte[] batch) {
    int start = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(batch, start, batch.length - start);
    return MemoryRecords.readableRecords(
        ByteBuffer.wrap(batch).putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
  }

  private static Topic createTopic(SourceKeyRule rule) {
    JobEndpoints.Endpoint source =
        new JobEndpoints.Endpoint(
            "source",
            Codecs.TEXT.getSchema(),
            Optional.empty(),
            rule,
            false,
            List.of(),
            Optional.empty());
    return new Topic("job", source, List.of(), 0);
  }
}
