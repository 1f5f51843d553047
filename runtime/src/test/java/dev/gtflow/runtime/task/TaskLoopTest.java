package dev.gtflow.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TaskLoopTest {
  private static final Duration STEP = Duration.ofSeconds(1);

  private final Simulator simulator = new Simulator(0);
  private final SimulatedProcess process =
      simulator.startNode(new Peer("node", 1), simulator.createDisk());
  private final TaskLoop loop =
      new TaskLoop(process.createLoop("task"), process.getMainLoop(), () -> {});
  private final CompletableFuture<Void> read = new CompletableFuture<>();
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void blockLoop() {
    loop.permitBlocking();
    loop.execute(
        () -> {
          loop.executeOnMainLoop(() -> events.add("requested"));
          try {
            loop.awaitCompletion(read);
            events.add("resumed");
          } finally {
            events.add("ended");
          }
        });
    simulator.runFor(STEP);
    loop.execute(() -> events.add("next"));
    simulator.runFor(STEP);
    assertThat(events).containsExactly("requested");
    events.clear();
  }

  @Test
  void aBlockedActionResumesBeforeTheNextOneButNotWhileItsProcessIsPaused() {
    process.pause();
    read.complete(null);
    simulator.runFor(STEP);
    assertThat(events).isEmpty();

    process.resume();
    simulator.runFor(STEP);
    assertThat(events).containsExactly("resumed", "ended", "next");
  }

  @Test
  void stoppingTheTaskCancelsItsWait() {
    CompletableFuture<Void> closed = loop.closeAfter(() -> events.add("released"));
    simulator.await(closed, STEP);
    assertThat(events).containsExactly("ended", "released");
  }

  @Test
  void killingTheProcessEndsItsBlockedAction() {
    process.kill();
    simulator.runFor(STEP);
    assertThat(events).containsExactly("ended");
  }
}
