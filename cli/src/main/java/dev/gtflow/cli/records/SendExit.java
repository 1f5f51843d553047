package dev.gtflow.cli.records;

import java.io.IOException;

/**
 * Makes the exit code agree with the state of a {@code send}: once a repeat would be new input, a
 * signal ends the process with 0, and after a signal the state is kept.
 */
public final class SendExit {
  private static boolean isExiting;
  private static boolean isFinished;

  private SendExit() {}

  /** Only for a process that runs a single command. */
  public static void installShutdownHook() {
    Runtime.getRuntime().addShutdownHook(new Thread(SendExit::beginExit, "gtflow-send-exit"));
  }

  static synchronized void markFinished(UnfinishedSend state) throws IOException {
    if (isExiting) {
      throw new IOException("the send was interrupted; repeat this command to finish it");
    }
    state.markFinished();
    isFinished = true;
  }

  private static synchronized void beginExit() {
    isExiting = true;
    if (isFinished) {
      Runtime.getRuntime().halt(0);
    }
  }
}
