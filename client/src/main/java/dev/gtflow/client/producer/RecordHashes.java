package dev.gtflow.client.producer;

import java.util.Arrays;

/**
 * The routing hashes of a {@link RecordBuffer}'s records, by their numbers.
 *
 * @param sequences empty if the records are numbered consecutively from {@code firstSequence}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RecordHashes(long firstSequence, long[] sequences, int[] routingHashes) {
  int getRoutingHash(long sequence) {
    return routingHashes[
        sequences.length == 0
            ? (int) (sequence - firstSequence)
            : Arrays.binarySearch(sequences, sequence)];
  }
}
