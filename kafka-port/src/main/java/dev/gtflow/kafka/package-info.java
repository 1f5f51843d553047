/**
 * The Kafka port: the producer's side of Kafka's protocol, in front of the relay tasks. Only {@link
 * dev.gtflow.kafka.SocketListener} and its connections know sockets, so the simulation runs the
 * rest. See journal/kafka-port.md.
 */
package dev.gtflow.kafka;
