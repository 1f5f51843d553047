package dev.gtflow.runtime.run.manifest;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.run.format.RunDescriptor;
import java.util.List;
import java.util.Map;

/**
 * The durable state of a store.
 *
 * @param flushNumber the last flush whose writes the runs contain
 * @param references newest first: of two whose ranges overlap, the earlier one hides the later
 * @param sweepHash where the next sweep starts
 * @param expiryTimes by column; entries whose expiry is not above it are deleted
 */
public record Manifest(
    HashRange range,
    long flushNumber,
    List<Reference> references,
    long sweepHash,
    Map<Integer, Long> expiryTimes) {
  private static final int VERSION = 1;
  private static final WireFormat<Manifest> FORMAT = WireFormat.of(Manifest.class);

  /**
   * The records of a run whose hashes are in {@code range}. The others may have been deleted since,
   * so a range is only ever narrowed.
   */
  public record Reference(RunDescriptor run, RunLocation location, HashRange range) {}

  public static Manifest createEmpty(HashRange range) {
    return new Manifest(range, 0, List.of(), range.start(), Map.of());
  }

  /** The content of inline runs is a view of {@code source}. */
  public static Manifest decode(Bytes source) {
    WireReader reader = new WireReader(source);
    FormatVersions.requireVersion("a manifest of runs", reader.readVarInt(), VERSION);
    return FORMAT.decode(reader.readRaw(reader.getRemaining()));
  }

  public Bytes encode() {
    WireWriter writer = new WireWriter();
    writer.writeVarInt(VERSION);
    FORMAT.write(writer, this);
    return writer.toBytes();
  }
}
