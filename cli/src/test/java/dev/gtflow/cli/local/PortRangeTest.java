package dev.gtflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortRangeTest {
  @ParameterizedTest
  @CsvSource({
    "32768, 60999, 24576, 32767",
    "16384, 65535, 8192, 16383",
    "4096, 65535, 1024, 4095",
    "1024, 60999, 61000, 65535",
    "1024, 65535, 1024, 65535"
  })
  void listeningRangeAvoidsEphemeralPortsWherePossible(
      int ephemeralFirst, int ephemeralLast, int expectedFirst, int expectedLast) {
    assertThat(PortRange.chooseListeningRange(new PortRange(ephemeralFirst, ephemeralLast), 800))
        .isEqualTo(new PortRange(expectedFirst, expectedLast));
  }

  @Test
  void ephemeralRangeContainsThePortThatTheKernelAssigns() throws IOException {
    PortRange ephemeral = PortRange.readEphemeralRange();
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(socket.getLocalPort()).isBetween(ephemeral.first(), ephemeral.last());
    }
  }
}
