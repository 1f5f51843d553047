package dev.gtflow.control.metadata;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The outcomes that one run of a node may not have seen yet. They are part of the replicated state,
 * so a node that catches up from a snapshot still learns them.
 */
record Session(long startId, long firstPendingSequence, Map<Long, Outcome> outcomes) {
  boolean hasApplied(long sequence) {
    return sequence < firstPendingSequence || outcomes.containsKey(sequence);
  }

  Session withOutcome(Command.Request request, Outcome outcome) {
    long firstPending = Math.max(firstPendingSequence, request.firstPendingSequence());
    NavigableMap<Long, Outcome> retained = new TreeMap<>(outcomes);
    retained.headMap(firstPending).clear();
    retained.put(request.sequence(), outcome);
    return new Session(startId, firstPending, retained);
  }
}
