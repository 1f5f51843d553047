package dev.gtflow.api.graph;

import java.util.List;

/** The type checker rejected a job. Each line of the message is one violation and its remedy. */
public final class JobRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public JobRejectedException(List<String> violations) {
    super(String.join("\n", violations));
  }
}
