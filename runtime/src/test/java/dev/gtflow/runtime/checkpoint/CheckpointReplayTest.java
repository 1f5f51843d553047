package dev.gtflow.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckpointReplayTest {
  @Test
  void failsIfTheSourceIsTrimmedBetweenTwoPages() {
    List<Bytes> entries = CheckpointFragment.encodeEntries(List.of(), 0, 1024);
    Queue<CheckpointPage> pages =
        new ArrayDeque<>(List.of(new CheckpointPage(3, entries), new CheckpointPage(9, entries)));

    CompletableFuture<Void> replayed =
        new CheckpointReplay(Map.of(), name -> true)
            .replaySource(
                index -> CompletableFuture.completedFuture(Optional.ofNullable(pages.poll())));

    assertThatThrownBy(replayed::join).hasMessageContaining("entries 4 to 8");
  }
}
