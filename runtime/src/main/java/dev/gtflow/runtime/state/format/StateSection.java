package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The keyed state's part of one checkpoint. A section of a version below 4 is only its changes.
 *
 * <pre>
 * section = version, flags, key count, totals, (column names, counting keys, conversions,
 *           checked operation, manifest)?, changes
 * </pre>
 *
 * @param totals the entry counts of lists and maps over all keys, by column name, unless 0
 * @param changes see {@code SectionWriter}
 */
public record StateSection(
    int flags, long keyCount, Map<String, Long> totals, Optional<Root> root, Bytes changes) {
  /** A flush has taken all changes up to this section's. */
  public static final int STARTS_FLUSH = 1;

  /** The manifest has the latest such flush, which makes the changes before that obsolete. */
  public static final int ENDS_FLUSH = 2;

  /** The manifest names runs outside this log. */
  public static final int HAS_STORED_RUNS = 8;

  /** The oldest version of a section, and of its changes, that a restore reads. */
  public static final int MIN_VERSION = 2;

  public static final Codec<List<String>> NAMES_CODEC = Codecs.ofList(Codecs.STRING);

  private static final int VERSION = 4;
  private static final Codec<Map<String, Long>> TOTALS = Codecs.ofMap(Codecs.STRING, Codecs.LONG);
  private static final Codec<List<byte[]>> KEYS = Codecs.ofList(Codecs.BYTES);

  /**
   * What a restore needs to read the runs.
   *
   * @param columnNames see {@link ColumnIds}
   * @param countingKeys the keys that hold a count of the whole task, which a restore loads at once
   * @param conversions see {@link Conversions}
   * @param checkedOperationId the upgrade whose {@code BackgroundCheck} covers all runs, or 0
   */
  public record Root(
      List<String> columnNames,
      List<byte[]> countingKeys,
      Bytes conversions,
      long checkedOperationId,
      Bytes manifest) {}

  /** Returns empty for a section that holds only changes. */
  public static Optional<StateSection> decode(Bytes section) {
    Decoder decoder = new Decoder().reset(section.array(), section.offset(), section.length());
    long version = decoder.readUnsigned();
    FormatVersions.requireVersion("keyed state", version, MIN_VERSION, VERSION);
    if (version < VERSION) {
      return Optional.empty();
    }
    int flags = (int) decoder.readUnsigned();
    long keyCount = decoder.readUnsigned();
    Map<String, Long> totals = TOTALS.read(decoder);
    Optional<Root> root =
        decoder.readBoolean()
            ? Optional.of(
                new Root(
                    NAMES_CODEC.read(decoder),
                    KEYS.read(decoder),
                    Bytes.wrap(Codecs.BYTES.read(decoder)),
                    decoder.readLong(),
                    toBytes(Codecs.TEXT.read(decoder))))
            : Optional.empty();
    return Optional.of(
        new StateSection(
            flags, keyCount, totals, root, toBytes(decoder.readRaw(decoder.getRemaining()))));
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  public List<Bytes> encodeParts() {
    Encoder header = new Encoder();
    header.writeUnsigned(VERSION);
    header.writeUnsigned(flags);
    header.writeUnsigned(keyCount);
    TOTALS.write(header, totals);
    header.writeBoolean(root.isPresent());
    root.ifPresent(
        present -> {
          NAMES_CODEC.write(header, present.columnNames);
          KEYS.write(header, present.countingKeys);
          Codecs.TEXT.write(header, toText(present.conversions));
          header.writeLong(present.checkedOperationId);
          header.writeUnsigned(present.manifest.length());
        });
    return List.of(
        new Bytes(header.getArray(), 0, header.getLength()),
        root.map(Root::manifest).orElse(Bytes.EMPTY),
        changes);
  }

  public static Bytes toBytes(Text text) {
    return new Bytes(text.getArray(), text.getOffset(), text.getLength());
  }

  public static Text toText(Bytes bytes) {
    return Text.wrap(bytes.array(), bytes.offset(), bytes.length());
  }
}
