package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.RangeSequence;
import java.util.List;

/**
 * What a source must have stored if it has a prefix of a producer's stream. An idle range stays
 * below the prefix's end, so that alone would not reveal a range that has lost records.
 *
 * @param sourceGroupId the source's first generation, which differs once it is removed and added
 *     again
 * @param checksum of the prefix
 * @param sequences for each range with records in the prefix, the number after the last one
 */
public record StreamCoverage(int sourceGroupId, int checksum, List<RangeSequence> sequences) {}
