package dev.gtflow.client;

import java.io.IOException;

/** An input ended inside a line, whose writer may not have finished it. */
public final class UnterminatedLineException extends IOException {
  private static final long serialVersionUID = 1;

  UnterminatedLineException(long lineNumber) {
    super("line " + lineNumber + " has no line end, so it may be incomplete");
  }
}
