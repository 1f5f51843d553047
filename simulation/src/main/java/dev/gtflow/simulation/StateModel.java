package dev.gtflow.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What queries of a job's state may return. Each key's input lines have sequence numbers. */
interface StateModel {
  List<String> listQueriedStages();

  String drawKey(RandomGenerator random);

  /** Returns, by key, the sequence that the stage has committed after a flush that starts now. */
  Map<String, Integer> collectFlushedSequences(String stageName);

  /** Returns a sequence that the stage has committed, since a reader has seen its output. */
  default int getReadSequence(String stageName, String key) {
    return 0;
  }

  /**
   * Returns the first sequence from {@code minSequence} on after which the key has {@code state},
   * or throws a {@link Violation}.
   */
  int findSequence(String stageName, String key, JsonNode state, int minSequence);
}
