package dev.gtflow.bench.load;

import dev.gtflow.client.Producer;

/** A client that sends lines to one source. One thread uses it. */
interface LineSender {
  void sendLine(byte[] bytes, int offset, int length);

  /** Waits for all acknowledgments. */
  void close();

  static LineSender wrap(Producer producer) {
    return new LineSender() {
      @Override
      public void sendLine(byte[] bytes, int offset, int length) {
        producer.send(bytes, offset, length);
      }

      @Override
      public void close() {
        producer.close();
      }
    };
  }
}
