/**
 * Delivery of records between tasks. A channel consists of one link per sender and receiver. A link
 * is a stream of length-prefixed records, and a sequence number is a byte offset in that stream, so
 * positions, acknowledgments and credits share one unit.
 */
package dev.gtflow.runtime.channel;
