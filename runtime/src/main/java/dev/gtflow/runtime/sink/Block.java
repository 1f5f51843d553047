package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;

/** One entry of a sink's output log: consecutive records, compressed. */
record Block(Header header, int uncompressedBytes, Bytes compressedRecords) {
  /** Version 1 has the same layout, but always uses zstd. */
  private static final int FORMAT_VERSION = 2;

  private static final WireFormat<Block> FORMAT = WireFormat.of(Block.class);

  /** What a search of the log compares. */
  record Header(long firstOffset, long endOffset, long createdMillis) {}

  static Block compress(SinkChunk chunk, long createdMillis) {
    Header header = new Header(chunk.firstOffset(), chunk.getEndOffset(), createdMillis);
    return new Block(header, chunk.records().length(), Compression.compressBlock(chunk.records()));
  }

  static Block decode(Bytes entry) {
    WireReader reader = new WireReader(entry);
    FormatVersions.requireVersion("a sink block", reader.readByte(), 1, FORMAT_VERSION);
    return FORMAT.read(reader);
  }

  Bytes encode() {
    WireWriter writer = new WireWriter(compressedRecords.length() + 64);
    writer.writeByte(FORMAT_VERSION);
    FORMAT.write(writer, this);
    return writer.toBytes();
  }

  EncodedChunk toChunk() {
    return new EncodedChunk(
        header.firstOffset(),
        (int) (header.endOffset() - header.firstOffset()),
        uncompressedBytes,
        compressedRecords);
  }
}
