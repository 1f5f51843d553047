package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import java.util.List;
import java.util.Optional;

/** One element of a producer's sequence: a record, or else a mark at {@code markMillis}. */
public record Report<T>(String producer, Optional<T> record, long markMillis) {
  /** The {@code markMillis} of a replayed record, whose order says nothing about other devices. */
  public static final long NO_DERIVED_MARK = Long.MIN_VALUE;

  public static <T> Codec<Report<T>> createCodec(Codec<T> recordCodec) {
    return new ReportCodec<>(Codecs.ofOptional(recordCodec));
  }

  public static Schema getRecordSchema(Schema reportSchema) {
    return reportSchema.fields().get(1).schema().fields().get(0).schema();
  }

  private record ReportCodec<T>(Codec<Optional<T>> recordCodec) implements Codec<Report<T>> {
    private static final int MAX_MARK_BYTES = 10;

    @Override
    public Schema getSchema() {
      return new Schema(
          Schema.Kind.RECORD,
          "Report",
          List.of(
              new Schema.Field("producer", Codecs.STRING.getSchema()),
              new Schema.Field("record", recordCodec.getSchema()),
              new Schema.Field("markMillis", Codecs.LONG.getSchema())),
          List.of());
    }

    @Override
    public void write(Encoder encoder, Report<T> report) {
      Codecs.STRING.write(encoder, report.producer);
      recordCodec.write(encoder, report.record);
      encoder.writeLong(report.markMillis);
    }

    @Override
    public Report<T> read(Decoder decoder) {
      return new Report<>(
          Codecs.STRING.read(decoder), recordCodec.read(decoder), decoder.readLong());
    }

    @Override
    public long checkValue(Report<T> report) {
      return Codecs.STRING.checkValue(report.producer)
          + recordCodec.checkValue(report.record)
          + MAX_MARK_BYTES;
    }

    @Override
    public boolean hasImmutableValues() {
      return recordCodec.hasImmutableValues();
    }
  }
}
