package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import org.junit.jupiter.api.Test;

class SourceWindowsTest {
  private final SourceWindows windows =
      new SourceWindows(SourceSettings.DEFAULT, new MemoryBudget(64 << 20));
  private final ProducerEntry current = createEntry("current");
  private final ProducerEntry reconnected = createEntry("reconnected");

  @Test
  void aFastProducerIsNoBacklogWhileAnotherHasFarMoreDemand() {
    windows.recordDemand(reconnected, 10 << 20, 0);
    windows.recordDemand(current, 1 << 20, SECONDS.toNanos(1));

    assertThat(reconnected.isBulk).isTrue();
    assertThat(current.isBulk).isFalse();

    windows.recordDemand(current, 1 << 20, SECONDS.toNanos(3));

    assertThat(current.isBulk).isTrue();
  }

  private static ProducerEntry createEntry(String id) {
    return new ProducerEntry(
        id,
        Registration.createWithoutGrant(Kind.DIRECT),
        ProducerPosition.START,
        InheritedPositions.NONE);
  }
}
