package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;

/** Encodes one {@link IndexPage} at a time. */
final class IndexEncoder {
  /** See {@link IndexPage}. An empty key or position precedes all others. */
  record Separator(long hash, Bytes key, Bytes position) {}

  private final WireWriter children = new WireWriter();
  private int childCount;
  private long hash;
  private long endOffset;

  int getChildCount() {
    return childCount;
  }

  int getSize() {
    return children.getSize();
  }

  /** Only a data page has {@link SubkeyBounds}. */
  void addChild(Separator separator, long offset, int length, Bytes subkeyBounds) {
    children.writeVarLong(separator.hash() - hash);
    children.writeVarLong(offset - endOffset);
    children.writeVarInt(length);
    children.writeBytes(separator.key());
    children.writeBytes(separator.position());
    children.writeBytes(subkeyBounds);
    childCount++;
    hash = separator.hash();
    endOffset = offset + length;
  }

  /** Returns the page's content, and starts the next page. */
  Bytes finishPage(long[] filterWords) {
    WireWriter page =
        new WireWriter(2 * Long.BYTES + children.getSize() + Long.BYTES * filterWords.length);
    page.writeVarInt(childCount);
    page.writeRaw(children.toBytes());
    for (long word : filterWords) {
      page.writeFixedLong(word);
    }
    children.reset();
    childCount = 0;
    hash = 0;
    endOffset = 0;
    return page.toBytes();
  }
}
