package dev.gtflow.server.identity;

import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.Optional;

/**
 * Records outside the data directory that a server has belonged to a cluster with a job. That tells
 * an unmounted or emptied volume from a first start. Every method blocks.
 */
public interface HostMarker {
  /** {@code servers} are those that the cluster had when this server last ran. */
  record Content(String path, List<ServerAddress> servers) {}

  /** For a host that keeps nothing besides the data directory. */
  HostMarker NONE =
      new HostMarker() {
        @Override
        public Optional<Content> readMarker() {
          return Optional.empty();
        }

        @Override
        public void saveMarker(List<ServerAddress> servers) {}
      };

  /** Returns the marker, if an earlier process of this server has saved it. */
  Optional<Content> readMarker();

  void saveMarker(List<ServerAddress> servers);
}
