package dev.gtflow.api;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;

/** Adds the stage that turns a source's lines into records and dead letters. */
final class DecodeStage {
  private DecodeStage() {}

  static <T extends Record, O extends Unordered> Flow<T, O, ExactlyOnce> decodeLines(
      String sourceName, Flow<Text, O, ExactlyOnce> lines, RecordFormat<T> format) {
    String prefix = DeadLetterSinks.shortenName(sourceName);
    Output<T> records = new Output<>(StageBuilder.DEFAULT_OUTPUT, format.getCodec());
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

  private record DecodeOperator<T>(
      String sourceName,
      SourceFormat format,
      RecordDecoder<T> decoder,
      Emitter<T> records,
      Emitter<DeadLetter> deadLetters,
      MetricCounter invalidLineCounter)
      implements OneInputOperator<Text> {
    @Override
    public void process(Text line) {
      T record;
      try {
        record = decoder.decodeLine(line);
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
