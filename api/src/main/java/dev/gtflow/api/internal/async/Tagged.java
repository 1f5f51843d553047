package dev.gtflow.api.internal.async;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import java.util.List;

/** A record with a value that a {@code mapAsync} stage has assigned to it. */
public record Tagged<G, T>(G tag, T record) {
  /** {@code tagName} is the tag's field in the schema. Tags must be immutable. */
  public static <G, T> Codec<Tagged<G, T>> createCodec(
      String tagName, Codec<G> tagCodec, Codec<T> recordCodec) {
    return new TaggedCodec<>(tagName, tagCodec, recordCodec);
  }

  private record TaggedCodec<G, T>(String tagName, Codec<G> tagCodec, Codec<T> recordCodec)
      implements Codec<Tagged<G, T>> {
    @Override
    public Schema getSchema() {
      return new Schema(
          Schema.Kind.RECORD,
          "Tagged<" + recordCodec.getSchema().name() + ">",
          List.of(
              new Schema.Field(tagName, tagCodec.getSchema()),
              new Schema.Field("record", recordCodec.getSchema())),
          List.of());
    }

    @Override
    public void write(Encoder encoder, Tagged<G, T> tagged) {
      tagCodec.write(encoder, tagged.tag);
      recordCodec.write(encoder, tagged.record);
    }

    @Override
    public Tagged<G, T> read(Decoder decoder) {
      return new Tagged<>(tagCodec.read(decoder), recordCodec.read(decoder));
    }

    @Override
    public long checkValue(Tagged<G, T> tagged) {
      return tagCodec.checkValue(tagged.tag) + recordCodec.checkValue(tagged.record);
    }

    @Override
    public Tagged<G, T> copy(Tagged<G, T> tagged) {
      return new Tagged<>(tagged.tag, recordCodec.copy(tagged.record));
    }

    @Override
    public boolean hasImmutableValues() {
      return recordCodec.hasImmutableValues();
    }
  }
}
