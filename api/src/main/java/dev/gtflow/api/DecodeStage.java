package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.TypedSources;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Adds the stage that turns a source's lines into records and dead letters. */
final class DecodeStage {
  interface OperatorFactory<I, T> {
    OneInputOperator<I> createOperator(
        Emitter<T> records, Emitter<DeadLetter> deadLetters, MetricCounter invalidCounter);
  }

  /** The runtime's limit of an encoded record. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  /** An absent field is one byte and a record has at most 255, so shorter lines always fit. */
  private static final int MIN_CHECKED_LINE_BYTES = 4096;

  private DecodeStage() {}

  static <T extends Record, O extends Unordered> Flow<T, O, ExactlyOnce> decodeLines(
      String sourceName, Flow<Text, O, ExactlyOnce> lines, RecordFormat<T> format) {
    return addStage(
        sourceName,
        lines,
        format,
        format.getCodec(),
        (decoder, line) -> checkSize(format.getCodec(), decoder.decodeLine(line), line));
  }

  /** Also accepts the marks of a source whose key is the producer. */
  static <T extends Record> Flow<Report<T>, KeyOrdered, ExactlyOnce> decodeReports(
      String sourceName,
      Flow<Text, KeyOrdered, ExactlyOnce> lines,
      RecordFormat<T> format,
      SourceKeyRule rule,
      Function<T, String> producerSelector) {
    SourceFormat sourceFormat = rule.format().orElseThrow();
    KeyExtractor producerExtractor = rule.createKeyExtractor();
    Codec<Report<T>> reportCodec = Report.createCodec(format.getCodec());
    Codec<Event<T>> eventCodec = new EventCodec<>(format.getCodec());
    return addStage(
        sourceName,
        lines,
        format,
        reportCodec,
        (decoder, line) -> {
          try {
            T record = decoder.decodeLine(line);
            checkSize(eventCodec, new Event<>(Long.MAX_VALUE, record), line);
            return checkSize(
                reportCodec,
                new Report<>(producerSelector.apply(record), Optional.of(record), 0),
                line);
          } catch (InvalidRecordException e) {
            Optional<Instant> mark = sourceFormat.findMark(line);
            String producer = producerExtractor.extractKey(line).toString();
            if (mark.isEmpty() || producer.isEmpty()) {
              throw e;
            }
            return new Report<T>(producer, Optional.empty(), EventTimes.toMarkMillis(mark.get()));
          }
        });
  }

  private static <T> T checkSize(Codec<T> codec, T record, Text line) {
    return line.getLength() < MIN_CHECKED_LINE_BYTES ? record : checkSize(codec, record);
  }

  /** Throws if {@code record} cannot be encoded within the limit. */
  static <T> T checkSize(Codec<T> codec, T record) {
    if (codec.checkValue(record) > MAX_RECORD_BYTES) {
      int byteCount = codec.encode(record).length;
      if (byteCount > MAX_RECORD_BYTES) {
        throw new InvalidRecordException(
            "the encoded record has %d bytes; the limit is %d"
                .formatted(byteCount, MAX_RECORD_BYTES));
      }
    }
    return record;
  }

  private static <S extends Record, T, O extends Unordered> Flow<T, O, ExactlyOnce> addStage(
      String sourceName,
      Flow<Text, O, ExactlyOnce> lines,
      RecordFormat<S> format,
      Codec<T> codec,
      BiFunction<RecordDecoder<S>, Text, T> decodeFunction) {
    return addStage(
        sourceName,
        lines,
        codec,
        (records, deadLetters, invalidCounter) ->
            new DecodeOperator<>(
                sourceName,
                format.getSourceFormat(),
                format.createDecoder(),
                decodeFunction,
                records,
                deadLetters,
                invalidCounter));
  }

  /** Adds the stage {@code NAME-decode} and the sink {@code NAME-dead-letters}. */
  static <I, T, O extends Unordered> Flow<T, O, ExactlyOnce> addStage(
      String sourceName,
      Flow<I, O, ExactlyOnce> input,
      Codec<T> codec,
      OperatorFactory<I, T> factory) {
    String prefix = DeadLetterSinks.shortenName(sourceName);
    Output<T> records = new Output<>(StageBuilder.DEFAULT_OUTPUT, codec);
    // DeadLetter.OUTPUT would make the runtime buffer each invocation's output for a rollback.
    Output<DeadLetter> invalidLines =
        new Output<>(TypedSources.INVALID_LINES_OUTPUT, DeadLetter.OUTPUT.codec());
    StageOutputs<O, ExactlyOnce> outputs =
        input.process(
            prefix + "-decode",
            context ->
                factory.createOperator(
                    context.getEmitter(records),
                    context.getEmitter(invalidLines),
                    context.getCounter("invalid_lines")),
            records,
            invalidLines);
    outputs
        .get(invalidLines)
        .writeTo(prefix + "-" + DeadLetter.OUTPUT.name(), Guarantee.unordered().exactlyOnce());
    return outputs.get(records);
  }

  private record DecodeOperator<S, T>(
      String sourceName,
      SourceFormat format,
      RecordDecoder<S> decoder,
      BiFunction<RecordDecoder<S>, Text, T> decodeFunction,
      Emitter<T> records,
      Emitter<DeadLetter> deadLetters,
      MetricCounter invalidLineCounter)
      implements OneInputOperator<Text> {
    @Override
    public void process(Text line) {
      T record;
      try {
        record = decodeFunction.apply(decoder, line);
      } catch (InvalidRecordException e) {
        if (!format.isBlankLine(line)) {
          invalidLineCounter.add(1);
          deadLetters.emit(
              new DeadLetter(sourceName, e.getMessage(), decoder.getOriginalLine(line).toString()));
        }
        return;
      }
      records.emit(record);
    }
  }
}
