package dev.gtflow.cli.local;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A lock on port numbers among the processes of a machine. It binds the UDP ports of those numbers,
 * which leaves the TCP ports to the nodes, and which the kernel releases if the process ends.
 */
final class PortReservation implements AutoCloseable {
  private final List<DatagramSocket> sockets = new ArrayList<>();

  private PortReservation() {}

  /** Reserves all of {@code ports}, or none if one is already reserved. */
  static Optional<PortReservation> tryReserve(PortRange ports) {
    PortReservation reservation = new PortReservation();
    try {
      for (int port = ports.first(); port <= ports.last(); port++) {
        reservation.sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      return Optional.of(reservation);
    } catch (SocketException e) {
      reservation.close();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    sockets.forEach(DatagramSocket::close);
  }
}
