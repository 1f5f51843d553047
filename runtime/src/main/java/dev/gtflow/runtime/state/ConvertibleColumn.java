package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import java.util.function.UnaryOperator;

/** A column of encoded values, whose schema a migration may change. */
interface ConvertibleColumn {
  /** Applies the update of a head, with {@code converter} applied to each of its values. */
  void readConvertedUpdate(int slot, Decoder decoder, UnaryOperator<Text> converter);
}
