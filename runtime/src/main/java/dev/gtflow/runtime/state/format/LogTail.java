package dev.gtflow.runtime.state.format;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;

/**
 * Reduces the sections of one log to its last manifest and the changes that this lacks. Only that
 * manifest's runs certainly exist, so nothing is applied before the log has ended.
 *
 * <p>A log that starts with sections of an earlier release describes the whole state, which may
 * exceed memory. Its changes are therefore passed on at once, and its manifests are ignored.
 */
public final class LogTail {
  private final MemoryAccount account;
  private final ArrayDeque<Bytes> changes = new ArrayDeque<>();
  private Optional<StateSection.Root> root = Optional.empty();
  private int flushedChangeCount;
  private long keyCount;
  private Map<String, Long> totals = Map.of();
  private boolean hasEarlierFormat;
  private boolean hasStoredRuns;

  /** Receives the changes of a log that starts in an earlier format. */
  public interface ChangeConsumer {
    void applyChanges(Bytes changes, boolean isEarlierFormat);
  }

  public LogTail(MemoryAccount account) {
    this.account = account;
  }

  public Optional<StateSection.Root> findRoot() {
    return root;
  }

  public long getKeyCount() {
    return keyCount;
  }

  public Map<String, Long> getTotals() {
    return totals;
  }

  public boolean hasStoredRuns() {
    return hasStoredRuns;
  }

  public void addSection(Bytes encoded, ChangeConsumer consumer) {
    StateSection section = StateSection.decode(encoded).orElse(null);
    if (section == null) {
      hasEarlierFormat = true;
      consumer.applyChanges(encoded, /* isEarlierFormat= */ true);
    } else if (!hasEarlierFormat) {
      addToTail(section);
    } else {
      consumer.applyChanges(section.changes(), /* isEarlierFormat= */ false);
    }
  }

  /** Frees the manifest and returns the oldest changes, or empty after the last ones. */
  public Optional<Bytes> takeOldestChanges() {
    setRoot(Optional.empty());
    return changes.isEmpty() ? Optional.empty() : Optional.of(removeOldestChanges());
  }

  public long sumChangeBytes() {
    return changes.stream().mapToLong(Bytes::length).sum();
  }

  private void addToTail(StateSection section) {
    keyCount = section.keyCount();
    totals = section.totals();
    // A view would keep the whole checkpoint in memory.
    changes.add(section.changes().compact());
    account.addBytes(section.changes().length());
    if (section.hasFlag(StateSection.STARTS_FLUSH)) {
      flushedChangeCount = changes.size();
    }
    if (section.root().isPresent()) {
      setRoot(section.root());
      hasStoredRuns = section.hasFlag(StateSection.HAS_STORED_RUNS);
    }
    if (section.hasFlag(StateSection.ENDS_FLUSH)) {
      for (; flushedChangeCount > 0; flushedChangeCount--) {
        removeOldestChanges();
      }
    }
  }

  private Bytes removeOldestChanges() {
    account.addBytes(-changes.element().length());
    return changes.remove();
  }

  private void setRoot(Optional<StateSection.Root> next) {
    account.addBytes(getManifestBytes(next) - getManifestBytes(root));
    root =
        next.map(
            each ->
                new StateSection.Root(
                    each.columnNames(),
                    each.countingKeys(),
                    each.conversions(),
                    each.checkedOperationId(),
                    each.manifest().compact()));
  }

  private static long getManifestBytes(Optional<StateSection.Root> root) {
    return root.map(each -> each.manifest().length()).orElse(0);
  }
}
