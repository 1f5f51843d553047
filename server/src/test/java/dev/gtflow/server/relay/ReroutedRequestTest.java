package dev.gtflow.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReroutedRequestTest {
  /** A successor that inherited the request would report a gap in acknowledged records. */
  @Test
  void isAcknowledgedOnlyWhenItsEndIsDurable() {
    OpenRequests requests = new OpenRequests();
    OpenRequests.Progress request =
        requests.addRequest("producer", new RecordSet(0, 7, List.of()), /* isEmpty= */ false);
    request.addTask();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    requests.awaitRecords("producer", 7, () -> isAcknowledged.set(true));

    request.markRerouted();
    requests.finishTask(request);

    assertThat(isAcknowledged).isFalse();
    assertThat(requests.awaitsCheckpoint()).isTrue();
    Runnable onDurable = requests.takeDurabilityAction();
    assertThat(requests.takeSection(/* isSnapshot= */ false).finishedSequences())
        .containsExactly(0L);
    onDurable.run();
    assertThat(isAcknowledged).isTrue();
  }
}
