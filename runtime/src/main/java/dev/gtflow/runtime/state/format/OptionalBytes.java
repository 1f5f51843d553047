package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import org.jspecify.annotations.Nullable;

/** A value in an update: its length plus 1 and its bytes, or 0 for a removal. */
public final class OptionalBytes {
  private OptionalBytes() {}

  public static void write(Encoder encoder, @Nullable Text value) {
    encoder.writeUnsigned(value == null ? 0 : value.getLength() + 1L);
    if (value != null) {
      Codecs.TEXT.writeRecord(encoder, value);
    }
  }

  public static @Nullable Text read(Decoder decoder) {
    int length = (int) decoder.readUnsigned() - 1;
    return length < 0 ? null : decoder.readRaw(length);
  }
}
