package dev.gtflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void chosenPortsAreReservedAndRemainFreeForNodes() {
    ClusterLayout layout = ClusterLayout.withFreePorts(2, 1);

    for (int port = layout.basePort(); port < layout.basePort() + 4; port++) {
      assertThat(PortReservation.tryReserve(new PortRange(port, port))).isEmpty();
    }
    assertThat(layout.findUsedPort()).isEmpty();
  }
}
