package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Upgrades to code that keeps its keys, as a user who knows that would. */
final class KeyStatements {
  private KeyStatements() {}

  /**
   * Repeats an upgrade with {@code --keys-unchanged} only if its samples are inconclusive. A report
   * of a changed key stays a failure.
   */
  static CompletableFuture<Void> upgradeWithUnchangedKeys(
      UpgradeOptions options, Function<UpgradeOptions, CompletableFuture<Void>> upgrade) {
    return upgrade
        .apply(options)
        .exceptionallyCompose(
            cause ->
                RequestException.from(cause).getMessage().contains("its keys cannot be checked")
                    ? upgrade.apply(options.withUnchangedKeys())
                    : CompletableFuture.failedFuture(cause));
  }
}
