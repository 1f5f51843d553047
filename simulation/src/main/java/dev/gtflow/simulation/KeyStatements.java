package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Upgrades to code that keeps its keys, as a user who knows that would. */
final class KeyStatements {
  private KeyStatements() {}

  /**
   * Repeats an upgrade with {@code --keys-unchanged} only if its samples are inconclusive. No
   * simulated job changes its keys, so a report of such a change is a bug.
   */
  static CompletableFuture<Void> upgradeWithUnchangedKeys(
      UpgradeOptions options, Function<UpgradeOptions, CompletableFuture<Void>> upgrade) {
    return upgrade
        .apply(options)
        .exceptionallyCompose(
            cause -> {
              String message = RequestException.from(cause).getMessage();
              if (message.contains("now get the key")) {
                throw new IllegalStateException(
                    "unchanged keys were reported as changed: " + message);
              }
              return message.contains("its keys cannot be checked")
                  ? upgrade.apply(options.withUnchangedKeys())
                  : CompletableFuture.failedFuture(cause);
            });
  }
}
