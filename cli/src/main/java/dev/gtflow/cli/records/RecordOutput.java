package dev.gtflow.cli.records;

import dev.gtflow.client.Cursor;
import java.io.IOException;

/** Where {@code read} delivers records, and how it saves the cursor after them. */
interface RecordOutput {

  /**
   * Delivers whole JSON lines.
   *
   * @param lines empty if only the cursor has moved
   * @param cursor the position after them
   */
  void writeLines(byte[] lines, Cursor cursor) throws IOException;

  /** Called after the last lines, unless the read has failed. */
  default void finishOutput() throws IOException {}
}
