package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;
import java.util.Comparator;
import java.util.List;

/**
 * Remembers that a pass has adapted a task's state to the present code. The pass then follows each
 * upgrade, and not each restore, whose cost must not depend on the size of the state.
 */
final class UpdatePass {
  /** It names its hashes, since a merged task gets the entries of all its predecessors. */
  private record Completion(long deploymentId, long startHash, long endHash) {}

  private static final Codec<Completion> CODEC = Codecs.ofRecord(Completion.class);

  private final TaskMap<Completion> completions;
  private final Completion own;

  UpdatePass(KeyedStore store, String name, long deploymentId, HashRange range) {
    completions = store.getInternalColumns().getTaskMap(name, CODEC);
    own = new Completion(deploymentId, range.start(), range.end());
  }

  boolean isComplete() {
    long coveredEnd = own.startHash;
    for (Completion completion :
        completions.listKeys().stream()
            .filter(each -> each.deploymentId == own.deploymentId)
            .sorted(Comparator.comparingLong(Completion::startHash))
            .toList()) {
      if (completion.startHash <= coveredEnd) {
        coveredEnd = Math.max(coveredEnd, completion.endHash);
      }
    }
    return coveredEnd >= own.endHash;
  }

  /** This changes the selected key. */
  void markComplete() {
    completions.replaceKeys(List.of(own));
  }
}
