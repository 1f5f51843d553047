package dev.gtflow.connectors.kafka;

import dev.gtflow.connectors.common.ConnectorCommand;

/** The entry point of the commands kafka-source and kafka-sink. */
public final class KafkaMain {
  private KafkaMain() {}

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    // It logs an error for each poll that SizeLimitedConsumer ends.
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.CompletedFetch",
            "off");
    ConnectorCommand.runCommand(arguments, new KafkaSourceCommand(), new KafkaSinkCommand());
  }
}
