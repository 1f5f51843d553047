package dev.gtflow.connectors.kafka;

import dev.gtflow.client.ResumeToken;

/** The Kafka offset at which the records after {@code token} start. */
record SourcePosition(long offset, ResumeToken token) {
  static SourcePosition decode(String text) {
    String[] parts = text.split(" ", 2);
    return new SourcePosition(Long.parseLong(parts[0]), ResumeToken.decode(parts[1]));
  }

  String encode() {
    return offset + " " + token.encode();
  }
}
