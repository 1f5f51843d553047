package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.collection.Subkeys;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subkeys of a large map. A key that starts with a long or a time has that as its position, so
 * that a map of ascending keys is appended to. A varint starts with its lowest bits, and would
 * scatter them. Any other key is its own subkey.
 */
public final class MapSubkeys {
  /** An int is usually small or a category, and eight bytes for it would waste memory. */
  private static final Set<Schema.Kind> POSITION_KINDS =
      Set.of(Schema.Kind.LONG, Schema.Kind.INSTANT, Schema.Kind.DATE);

  private final @Nullable SubkeyCodec codec;
  private final Decoder decoder = new Decoder();

  public MapSubkeys(Schema keySchema) {
    List<Schema.Kind> kinds = streamKinds(keySchema).toList();
    if (!kinds.isEmpty() && POSITION_KINDS.contains(kinds.get(0))) {
      // An instant's nanoseconds start the id.
      boolean isInstant = kinds.get(0) == Schema.Kind.INSTANT;
      codec = new SubkeyCodec(kinds.subList(isInstant ? 0 : 1, kinds.size()));
    } else {
      codec = null;
    }
  }

  /** Returns a view that is valid until the next call. */
  public Text createSubkey(Text key) {
    if (codec == null) {
      return key;
    }
    long position = decoder.reset(key.getArray(), key.getOffset(), key.getLength()).readLong();
    return codec.createSubkey(position, decoder.readRaw(decoder.getRemaining()));
  }

  /** Returns the encoded key of {@code subkey}. */
  public Text createKey(Text subkey) {
    if (codec == null) {
      return subkey;
    }
    Encoder encoder = new Encoder();
    encoder.writeLong(Subkeys.getPosition(subkey));
    return codec.appendId(subkey, encoder);
  }

  private static Stream<Schema.Kind> streamKinds(Schema schema) {
    return schema.kind() == Schema.Kind.RECORD
        ? schema.fields().stream().flatMap(field -> streamKinds(field.schema()))
        : Stream.of(schema.kind());
  }
}
