package dev.gtflow.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.ProducerOptions;
import dev.gtflow.runtime.route.CopyJobCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProducerLingerTest {
  @Test
  void anExplicitLingerReplacesTheDefault() {
    CopyJobCluster cluster = new CopyJobCluster(1, 1);
    ProducerOptions explicit = ProducerOptions.DEFAULT.withLinger(Duration.ofMillis(3));

    assertThat(cluster.openProducer(ProducerOptions.DEFAULT).computeLingerNanos())
        .isEqualTo(50_000_000);
    assertThat(cluster.openProducer(explicit).computeLingerNanos()).isEqualTo(3_000_000);
  }
}
