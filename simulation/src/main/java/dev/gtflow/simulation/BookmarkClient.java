package dev.gtflow.simulation;

import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Keeps storing bookmarks of new ids, and requires the earlier ones to stay. */
final class BookmarkClient {
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final RouteWatcher routes;
  private final ProducerInput input;
  private final String sourceName;
  private final RandomGenerator random;
  private int storedCount;

  BookmarkClient(SimulatedCluster cluster, ProducerInput input, RandomGenerator random) {
    this.input = input;
    this.random = random;
    sourceName = input.getSourceName();
    routes =
        cluster.connect(cluster.startClient(Permission.PRODUCE)).watchRoutes(input.getJobName());
    // A watcher without a listener ends.
    routes.addListener(() -> {});
    runAfter(routes.whenResolved(), resolved -> storeBookmark());
  }

  private void storeBookmark() {
    runAfter(
        exchangeBookmark(storedCount, Optional.of(Integer.toString(storedCount))),
        stored -> checkBookmark(random.nextInt(++storedCount)));
  }

  private void checkBookmark(int number) {
    runAfter(
        exchangeBookmark(number, Optional.empty()),
        bookmark -> {
          if (!bookmark.equals(Optional.of(Integer.toString(number)))) {
            throw new Violation(
                "bookmark " + number + " of source " + sourceName + " is " + bookmark);
          }
          // A bookmark is input, so it pauses with the records. The checks go on.
          if (input.isGenerating()) {
            storeBookmark();
          } else {
            checkBookmark(random.nextInt(storedCount));
          }
        });
  }

  private CompletableFuture<Optional<String>> exchangeBookmark(
      int number, Optional<String> bookmark) {
    return new ProducerIds(routes, routes.getSource(sourceName))
        .exchangeBookmark("id" + number, bookmark);
  }

  /** The action is separate, because a future would swallow a violation. */
  private <T> void runAfter(CompletableFuture<T> call, Consumer<T> action) {
    Futures.onCompletion(
        call,
        (result, failure) ->
            routes
                .getConnection()
                .getLoop()
                .schedule(random.nextLong(MAX_PAUSE_NANOS), () -> action.accept(call.join())));
  }
}
