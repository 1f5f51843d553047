package dev.gtflow.client;

import java.util.BitSet;

/**
 * Which of the records that an earlier instance sent after a resume token are stored.
 *
 * @param indexes counted from that token
 * @param token continues after those records; the others must be sent again, in order
 */
public record StoredRecords(BitSet indexes, ResumeToken token) {}
