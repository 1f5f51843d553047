package dev.gtflow.connectors.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The intents of one Kafka partition. Each occupies a slot, which is a key of the state topic.
 * Slots are reused, so that compaction bounds that topic.
 */
final class IntentLog {
  private final String keyPrefix;
  private final Map<Integer, SendIntent> intentsBySlot = new HashMap<>();
  private int slotCount;

  IntentLog(KafkaSession session, String stateKey) {
    keyPrefix = stateKey + "/intent/";
    for (Optional<String> saved = session.findState(keyPrefix + 0);
        saved.isPresent();
        saved = session.findState(keyPrefix + ++slotCount)) {
      if (!saved.get().isEmpty()) {
        intentsBySlot.put(slotCount, SendIntent.decode(saved.get()));
      }
    }
  }

  /** Returns the entries from {@code firstOffset} on, in order. */
  List<SendIntent.Entry> listEntries(boolean isStored, long firstOffset) {
    return intentsBySlot.values().stream()
        .filter(intent -> intent.isStored() == isStored)
        .flatMap(intent -> intent.entries().stream())
        .filter(entry -> entry.offset() >= firstOffset)
        .sorted(Comparator.comparingLong(SendIntent.Entry::offset))
        .toList();
  }

  /** Replaces all intents, also the unresolved ones. */
  void setStoredEntries(List<SendIntent.Entry> entries) {
    intentsBySlot.clear();
    for (int start = 0; start < entries.size(); start += SendIntent.MAX_ENTRY_COUNT) {
      int end = Math.min(entries.size(), start + SendIntent.MAX_ENTRY_COUNT);
      intentsBySlot.put(intentsBySlot.size(), SendIntent.create(true, entries.subList(start, end)));
    }
    slotCount = Math.max(slotCount, intentsBySlot.size());
  }

  void removeIntentsBefore(long offset) {
    intentsBySlot.values().removeIf(intent -> intent.getLastOffset() < offset);
  }

  /** Drops the stored entries from {@code offset} on, and every unresolved one. */
  void truncateEntries(long offset) {
    setStoredEntries(
        listEntries(true, 0).stream().filter(entry -> entry.offset() < offset).toList());
  }

  void collectState(Map<String, String> state) {
    for (int slot = 0; slot < slotCount; slot++) {
      SendIntent intent = intentsBySlot.get(slot);
      state.put(keyPrefix + slot, intent == null ? "" : intent.text());
    }
  }
}
