package dev.gtflow.api;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.DecodedInput;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/** Adds the stage that turns a source's {@link BinaryRecord}s into records and dead letters. */
final class BinarySources {
  private interface RecordFunction<T> {
    T apply(BinaryRecord record) throws Exception;
  }

  private BinarySources() {}

  static <K, T> Flow<T, KeyOrdered, ExactlyOnce> decodeRecords(
      String sourceName,
      Flow<BinaryRecord, KeyOrdered, ExactlyOnce> input,
      BinaryFormat<T> format,
      Key<K> key,
      Function<? super T, K> keySelector) {
    RecordFunction<T> decoder = createDecoder(format);
    return addStage(
        sourceName,
        input,
        format.getCodec(),
        binary -> {
          byte[] keyBytes =
              binary
                  .key()
                  .orElseThrow(
                      () -> new InvalidRecordException("the key is null, so it has no order"));
          T record = DecodeStage.checkSize(format.getCodec(), decoder.apply(binary));
          checkKey(key, keySelector.apply(record), keyBytes);
          return record;
        });
  }

  /** Also accepts marks. The producer of a report is its input partition. */
  static <T> Flow<Report<T>, KeyOrdered, ExactlyOnce> decodeReports(
      String sourceName,
      Flow<BinaryRecord, KeyOrdered, ExactlyOnce> input,
      BinaryFormat<T> format) {
    Codec<Report<T>> reportCodec = Report.createCodec(format.getCodec());
    Codec<Event<T>> eventCodec = new EventCodec<>(format.getCodec());
    RecordFunction<T> decoder = createDecoder(format);
    return addStage(
        sourceName,
        input,
        reportCodec,
        binary -> {
          String producer = BinaryRecord.formatProducerName(binary.partition());
          Optional<Instant> mark = binary.findMark();
          if (mark.isPresent()) {
            return new Report<>(producer, Optional.empty(), EventTimes.toMarkMillis(mark.get()));
          }
          T record = decoder.apply(binary);
          DecodeStage.checkSize(eventCodec, new Event<>(Long.MAX_VALUE, record));
          long markMillis = isDecoded(binary) ? Report.NO_DERIVED_MARK : 0;
          return DecodeStage.checkSize(
              reportCodec, new Report<>(producer, Optional.of(record), markMillis));
        });
  }

  private static <T> RecordFunction<T> createDecoder(BinaryFormat<T> format) {
    Codec<T> codec = Codecs.normalize(format.getCodec());
    int fingerprint = DecodedInput.computeFingerprint(codec.getSchema());
    return binary -> {
      if (!isDecoded(binary)) {
        return requireNonNull(format.decodeRecord(binary), "the decoder returned null");
      }
      byte[] value = binary.value().orElseThrow();
      if (ByteBuffer.wrap(value).getInt() != fingerprint) {
        throw new InvalidRecordException(
            "the replay began before an upgrade that changed the type of the source's records");
      }
      return codec.decode(value, Integer.BYTES, value.length - Integer.BYTES);
    };
  }

  private static boolean isDecoded(BinaryRecord binary) {
    return binary.timestampMillis() == DecodedInput.TIMESTAMP_MILLIS;
  }

  /** A record with another key would reach the wrong task, or be out of order. */
  private static <K> void checkKey(Key<K> key, K value, byte[] expectedBytes) {
    if (!Arrays.equals(key.codec().encode(value), expectedBytes)) {
      throw new InvalidRecordException(
          "the decoded record has %s %s, which differs from its key"
              .formatted(key.name(), Encodings.formatValue(key.codec(), value)));
    }
    if (value instanceof String text && Utf8.findUnpairedSurrogate(text, 0) >= 0) {
      throw new InvalidRecordException("the key is not valid UTF-8");
    }
  }

  private static <T> Flow<T, KeyOrdered, ExactlyOnce> addStage(
      String sourceName,
      Flow<BinaryRecord, KeyOrdered, ExactlyOnce> input,
      Codec<T> codec,
      RecordFunction<T> function) {
    return DecodeStage.addStage(
        sourceName,
        input,
        codec,
        (records, deadLetters, invalidCounter) ->
            new DecodeOperator<>(sourceName, function, records, deadLetters, invalidCounter));
  }

  private record DecodeOperator<T>(
      String sourceName,
      RecordFunction<T> function,
      Emitter<T> records,
      Emitter<DeadLetter> deadLetters,
      MetricCounter invalidCounter)
      implements OneInputOperator<BinaryRecord> {
    @Override
    public void process(BinaryRecord binary) {
      T record;
      try {
        record = function.apply(binary);
      } catch (Exception e) {
        invalidCounter.add(1);
        deadLetters.emit(new DeadLetter(sourceName, e.toString(), binary.toString()));
        return;
      }
      records.emit(record);
    }
  }
}
