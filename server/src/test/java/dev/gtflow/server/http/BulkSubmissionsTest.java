package dev.gtflow.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkSubmissionsTest {
  private static final int RECORD_COUNT = 30;
  private static final RequestException UNVERIFIABLE =
      new RequestException(ProducerErrors.UNVERIFIABLE_REPEAT, "too old");

  private final Simulator simulator = new Simulator(1);

  @Test
  void gapAtALaterSliceIsNotASuccess() {
    BulkSubmissions.Relay relay =
        (slice, isReplay) -> completedFuture(slice.isContinuation() ? 5L : slice.recordCount());

    assertThatThrownBy(() -> submitBody(false, relay)).hasMessageContaining("before sequence 5");
  }

  @Test
  void comparesTheWholeBodyIfASliceIsUnverifiable() {
    BulkSubmissions.Relay relay =
        (slice, isReplay) ->
            slice.recordCount() == RECORD_COUNT ? completedFuture(40L) : failedFuture(UNVERIFIABLE);

    assertThat(submitBody(false, relay)).isEqualTo(40);
  }

  @Test
  void replaySkipsNoSliceOfABodyThatCanBeCompared() {
    BulkSubmissions.Relay relay =
        (slice, isReplay) -> {
          if (slice.recordCount() == RECORD_COUNT) {
            return failedFuture(new RequestException(ProducerErrors.INPUT_MISMATCH, "differs"));
          }
          return isReplay ? completedFuture(40L) : failedFuture(UNVERIFIABLE);
        };

    assertThatThrownBy(() -> submitBody(true, relay)).hasMessageContaining("differs");
  }

  private long submitBody(boolean isReplay, BulkSubmissions.Relay relay) {
    WireWriter records = new WireWriter();
    for (int index = 0; index < RECORD_COUNT; index++) {
      records.writeString("x".repeat(100_000));
    }
    return simulator.await(
        new BulkSubmissions(simulator.startClient(Permission.PRODUCE).getMainLoop())
            .submitBody(new NumberedRecords(0, RECORD_COUNT, records.toBytes()), isReplay, relay),
        Duration.ofSeconds(1));
  }
}
