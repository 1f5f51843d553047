package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Accounts for what the connections of one network hold: partial frames, and output that their
 * sockets have not accepted. When the budget is exhausted, it closes the clients that have held
 * memory for longest. Nodes are never closed, since their protocols bound what they send.
 * Thread-safe.
 */
final class ConnectionMemory {
  /** The most that is allocated for frames before their content arrives, for all connections. */
  private static final int MAX_PREALLOCATED_BYTES = 8 << 20;

  private final MemoryBudget budget;
  private final Set<Account> clientAccountsByAge = new LinkedHashSet<>();
  private long clientBytes;

  ConnectionMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns the size up to which a frame may get its array when its header arrives. */
  int getPreallocationBytes() {
    return (int)
        Math.max(
            0,
            Math.min(budget.getAvailableBytes(), MAX_PREALLOCATED_BYTES - budget.getUsedBytes()));
  }

  /** {@code evictionHandler} must close the connection. Any socket's loop may run it. */
  Account openAccount(boolean isClient, Runnable evictionHandler) {
    return new Account(isClient, evictionHandler);
  }

  private void evictClients() {
    // Whatever other components hold, the largest frame must get through.
    while (budget.getAvailableBytes() == 0
        && clientBytes > Network.MAX_FRAME_BYTES
        && clientAccountsByAge.size() > 1) {
      Account oldest = clientAccountsByAge.iterator().next();
      oldest.setHeldBytes(0);
      oldest.evictionHandler.run();
    }
  }

  /** One connection's share. */
  final class Account {
    private final boolean isClient;
    private final Runnable evictionHandler;
    private volatile long heldBytes;

    private Account(boolean isClient, Runnable evictionHandler) {
      this.isClient = isClient;
      this.evictionHandler = evictionHandler;
    }

    void setHeldBytes(long byteCount) {
      if (byteCount != heldBytes) {
        synchronized (ConnectionMemory.this) {
          changeHeldBytes(byteCount);
        }
      }
    }

    private void changeHeldBytes(long byteCount) {
      long addedBytes = byteCount - heldBytes;
      heldBytes = byteCount;
      budget.acquireBytes(addedBytes);
      if (!isClient) {
        return;
      }
      clientBytes += addedBytes;
      // A client that has released something is making progress, and becomes the newest.
      if (addedBytes < 0) {
        clientAccountsByAge.remove(this);
      }
      if (byteCount > 0) {
        clientAccountsByAge.add(this);
        evictClients();
      }
    }
  }
}
