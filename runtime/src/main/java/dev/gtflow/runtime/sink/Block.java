package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;

/** One entry of a sink's output log: consecutive records, compressed. */
record Block(
    Header header,
    int uncompressedBytes,
    Bytes compressedRecords,
    @Since(FormatLevel.V4) RecordAttributes attributes) {
  /** Versions 1 and 2 have no attributes, and version 1 always uses zstd. */
  private static final int FORMAT_VERSION = 3;

  private static final WireFormat<Block> FORMAT = WireFormat.of(Block.class);

  /** What a search of the log compares. */
  record Header(long firstOffset, long endOffset, long createdMillis) {}

  static Block compress(SinkChunk chunk, long createdMillis) {
    Header header = new Header(chunk.firstOffset(), chunk.getEndOffset(), createdMillis);
    return new Block(
        header,
        chunk.records().length(),
        Compression.compressBlock(chunk.records()),
        chunk.attributes());
  }

  static Block decode(Bytes entry) {
    WireReader reader = new WireReader(entry);
    int version = reader.readByte();
    FormatVersions.requireVersion("a sink block", version, 1, FORMAT_VERSION);
    return FORMAT.read(reader, version == FORMAT_VERSION ? FormatLevel.V4 : FormatLevel.BASE);
  }

  Bytes encode() {
    WireWriter writer = new WireWriter(compressedRecords.length() + attributes.getByteCount() + 64);
    writer.writeByte(FORMAT_VERSION);
    FORMAT.write(writer, this, FormatLevel.V4);
    return writer.toBytes();
  }

  EncodedChunk toChunk() {
    return new EncodedChunk(
        header.firstOffset(),
        (int) (header.endOffset() - header.firstOffset()),
        uncompressedBytes,
        compressedRecords,
        attributes);
  }

  Block withAttributes(RecordAttributes newAttributes) {
    return new Block(header, uncompressedBytes, compressedRecords, newAttributes);
  }
}
