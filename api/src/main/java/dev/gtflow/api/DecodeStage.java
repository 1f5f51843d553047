package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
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
  private DecodeStage() {}

  static <T extends Record, O extends Unordered> Flow<T, O, ExactlyOnce> decodeLines(
      String sourceName, Flow<Text, O, ExactlyOnce> lines, RecordFormat<T> format) {
    return addStage(sourceName, lines, format, format.getCodec(), RecordDecoder::decodeLine);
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
    return addStage(
        sourceName,
        lines,
        format,
        Report.createCodec(format.getCodec()),
        (decoder, line) -> {
          try {
            T record = decoder.decodeLine(line);
            return new Report<>(producerSelector.apply(record), Optional.of(record), 0);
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

  private static <S extends Record, T, O extends Unordered> Flow<T, O, ExactlyOnce> addStage(
      String sourceName,
      Flow<Text, O, ExactlyOnce> lines,
      RecordFormat<S> format,
      Codec<T> codec,
      BiFunction<RecordDecoder<S>, Text, T> decodeFunction) {
    String prefix = DeadLetterSinks.shortenName(sourceName);
    Output<T> records = new Output<>(StageBuilder.DEFAULT_OUTPUT, codec);
    // DeadLetter.OUTPUT would make the runtime buffer each invocation's output for a rollback.
    Output<DeadLetter> invalidLines = new Output<>("invalid-lines", DeadLetter.OUTPUT.codec());
    StageOutputs<O, ExactlyOnce> outputs =
        lines.process(
            prefix + "-decode",
            context ->
                new DecodeOperator<>(
                    sourceName,
                    format.getSourceFormat(),
                    format.createDecoder(),
                    decodeFunction,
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
