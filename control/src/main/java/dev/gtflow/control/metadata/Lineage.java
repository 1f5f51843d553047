package dev.gtflow.control.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies the sequence of batches that produced a replica. Raft's terms and indexes do not,
 * because servers that are restored from older copies use them again.
 *
 * @param historyId see {@link dev.gtflow.protocol.cluster.ClusterView#getHistoryId}
 * @param terms the latest terms, oldest first
 */
public record Lineage(long historyId, List<Term> terms) {
  /** The identifier of a term that this replica has not recorded, or no longer does. */
  public static final long UNKNOWN_TERM_ID = 0;

  static final Lineage EMPTY = new Lineage(0, List.of());

  private static final int MAX_TERM_COUNT = 128;

  /** A term's random identifier, and the Raft index of its first batch. */
  public record Term(long id, long firstIndex) {}

  /** Two replicas have applied the same batches up to {@code index} if this is equal and known. */
  public long getTermId(long index) {
    for (int position = terms.size() - 1; position >= 0; position--) {
      if (terms.get(position).firstIndex() <= index) {
        return terms.get(position).id();
      }
    }
    return UNKNOWN_TERM_ID;
  }

  /**
   * Returns whether the two replicas are known to have applied different batches up to {@code
   * index}.
   */
  public boolean differsAt(long index, Lineage other) {
    long termId = getTermId(index);
    long otherTermId = other.getTermId(index);
    return historyId != 0
        && other.historyId != 0
        && termId != UNKNOWN_TERM_ID
        && otherTermId != UNKNOWN_TERM_ID
        && termId != otherTermId;
  }

  Lineage withTerm(Term term) {
    return new Lineage(
        historyId,
        Stream.concat(terms.stream(), Stream.of(term))
            .skip(Math.max(0, terms.size() + 1 - MAX_TERM_COUNT))
            .toList());
  }

  Lineage withHistoryFrom(long index) {
    return new Lineage(getTermId(index), terms);
  }
}
