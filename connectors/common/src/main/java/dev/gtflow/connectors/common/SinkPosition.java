package dev.gtflow.connectors.common;

import dev.gtflow.client.Cursor;

/**
 * What a sink connector saves with its records.
 *
 * @param target the name and id of the table or topic that has the records before {@code cursor};
 *     empty in a position of an earlier release, and possibly before the first record
 */
public record SinkPosition(Cursor cursor, String target) {
  public static SinkPosition decode(String text) {
    String[] parts = text.split(" ", 2);
    return new SinkPosition(Cursor.decode(parts[0]), parts.length > 1 ? parts[1] : "");
  }

  public String encode() {
    return cursor.encode() + " " + target;
  }
}
