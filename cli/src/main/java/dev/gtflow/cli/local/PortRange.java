package dev.gtflow.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The TCP ports from {@code first} to {@code last}, both included. */
record PortRange(int first, int last) {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final PortRange UNPRIVILEGED = new PortRange(1024, 65_535);
  private static final PortRange DEFAULT_EPHEMERAL = new PortRange(32_768, UNPRIVILEGED.last);

  /** Stays next to the ephemeral range, because other services default to low ports. */
  private static final int MAX_LISTENING_PORT_COUNT = 8192;

  /** Returns the ports that the kernel assigns to outgoing connections. */
  static PortRange readEphemeralRange() {
    try {
      // Files.readString begins with a one-byte read, after which a sysctl file reports its end.
      String[] bounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).split("\\s+", 2);
      return new PortRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
    } catch (IOException e) {
      return DEFAULT_EPHEMERAL;
    }
  }

  /**
   * Returns at least {@code portCount} ports to listen on. They are outside {@code ephemeral} if
   * possible, since an outgoing connection may take an ephemeral port while its listener is down.
   */
  static PortRange chooseListeningRange(PortRange ephemeral, int portCount) {
    PortRange below =
        new PortRange(
            Math.max(UNPRIVILEGED.first, ephemeral.first - MAX_LISTENING_PORT_COUNT),
            ephemeral.first - 1);
    if (below.countPorts() >= portCount) {
      return below;
    }
    PortRange above = new PortRange(ephemeral.last + 1, UNPRIVILEGED.last);
    return above.countPorts() >= portCount ? above : UNPRIVILEGED;
  }

  int countPorts() {
    return last - first + 1;
  }
}
