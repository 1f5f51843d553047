package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.admin.HotKey;
import java.util.List;

/** How a task's recent load is spread over its keys. Any thread may read it. */
public final class KeyStatistics {
  private final HotKeySampler keySampler;
  private final HashSampler hashSampler;

  KeyStatistics(HotKeySampler keySampler, HashSampler hashSampler) {
    this.keySampler = keySampler;
    this.hashSampler = hashSampler;
  }

  /** Returns the most frequent keys with their shares. */
  public List<HotKey> listHotKeys() {
    return keySampler.listHotKeys();
  }

  /** Returns ascending routing hashes at equal steps of the load. */
  public List<Long> listHashQuantiles() {
    return hashSampler.listQuantiles();
  }
}
