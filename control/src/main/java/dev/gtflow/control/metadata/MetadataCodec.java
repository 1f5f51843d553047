package dev.gtflow.control.metadata;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Encodes batches and snapshots. They are compressed because the leader sends each to every server,
 * and a batch repeats the same member list in hundreds of commands.
 */
public final class MetadataCodec {
  private MetadataCodec() {}

  public static Bytes encodeBatch(List<Command> commands, int level) {
    return encodeValue(Command.Batch.class, new Command.Batch(commands), level);
  }

  /** Returns the metadata that {@code update} gives an empty replica. */
  public static Metadata decodeMetadata(MetadataUpdate update) {
    Metadata metadata =
        update
            .snapshot()
            .map(snapshot -> new Metadata(decodeValue(Metadata.Snapshot.class, snapshot)))
            .orElseGet(Metadata::createEmpty);
    update
        .batches()
        .forEach(
            (index, batch) ->
                decodeValue(Command.Batch.class, batch)
                    .commands()
                    .forEach(command -> metadata.applyCommand(index, command)));
    return metadata;
  }

  static <T> Bytes encodeValue(Class<T> type, T value, int level) {
    Bytes plain = WireFormat.of(type).encode(value, level);
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    encoded.write(level);
    try (OutputStream output = new DeflaterOutputStream(encoded)) {
      output.write(plain.array(), plain.offset(), plain.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.wrap(encoded.toByteArray());
  }

  static <T> T decodeValue(Class<T> type, Bytes encoded) {
    ByteArrayInputStream source =
        new ByteArrayInputStream(encoded.array(), encoded.offset(), encoded.length());
    int version = source.read();
    FormatVersions.requireVersion("the metadata", version, FormatLevel.V1, FormatLevel.CURRENT);
    try (InputStream input = new InflaterInputStream(source)) {
      return WireFormat.of(type).decode(Bytes.wrap(input.readAllBytes()), version);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
