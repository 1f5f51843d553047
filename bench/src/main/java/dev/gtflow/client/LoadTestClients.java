package dev.gtflow.client;

import java.io.IOException;

/**
 * Lets a load test emulate thousands of clients without a thread for each. It is in the client's
 * package so that the client library needs no public method for this.
 */
public final class LoadTestClients {
  private LoadTestClients() {}

  /**
   * Opens a producer with connections of its own, which stay open until {@code parent} closes.
   *
   * @throws IOException if the TLS certificates cannot be read
   */
  public static Producer openProducer(
      GtflowClient parent, String jobName, String sourceName, ProducerOptions options)
      throws IOException {
    return parent.createChildClient().openProducer(jobName, sourceName, options);
  }
}
