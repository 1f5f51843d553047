package dev.gtflow.client;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HexFormat;

/** The committed states and timers of one key in one stage. Immutable. */
public final class KeyState {
  private final StateFormatter formatter;
  private final Bytes image;

  /** For gtflow's own use. {@code image} is a record of {@code schema}. */
  public KeyState(Schema schema, Bytes image) {
    this(new StateFormatter(schema), image);
  }

  KeyState(StateFormatter formatter, Bytes image) {
    this.formatter = formatter;
    this.image = image;
  }

  /** Returns whether the key has none of the requested states and timers. */
  public boolean isEmpty() {
    // Each of them starts with its entry count.
    for (int index = image.offset(); index < image.end(); index++) {
      if (image.array()[index] != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns a checksum of the content, which {@code state set} can require. */
  public String getVersion() {
    return HexFormat.of().toHexDigits(image.computeChecksum());
  }

  /** Returns one object with the members {@code version}, {@code state} and {@code timers}. */
  public String toJson() {
    return "{\"version\":\"" + getVersion() + "\"," + formatter.formatImage(image).substring(1);
  }

  @Override
  public String toString() {
    return toJson();
  }

  int getByteCount() {
    return image.length();
  }
}
