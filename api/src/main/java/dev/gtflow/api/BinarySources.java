package dev.gtflow.api;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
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
          T record = DecodeStage.checkSize(format.getCodec(), decodeRecord(format, binary));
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
          T record = decodeRecord(format, binary);
          DecodeStage.checkSize(eventCodec, new Event<>(Long.MAX_VALUE, record));
          return DecodeStage.checkSize(reportCodec, new Report<>(producer, Optional.of(record), 0));
        });
  }

  private static <T> T decodeRecord(BinaryFormat<T> format, BinaryRecord binary) throws Exception {
    return requireNonNull(format.decodeRecord(binary), "the decoder returned null");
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
