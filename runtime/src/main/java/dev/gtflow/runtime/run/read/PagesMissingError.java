package dev.gtflow.runtime.run.read;

/**
 * Ends a read within {@link BackgroundReads#tryRun} that would have to wait. It is an error, so
 * that job code's handlers of exceptions let it pass.
 */
public final class PagesMissingError extends Error {
  private static final long serialVersionUID = 1;

  PagesMissingError() {
    super("the state is being read", null, false, false);
  }
}
