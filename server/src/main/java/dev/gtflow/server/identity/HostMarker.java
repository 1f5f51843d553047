package dev.gtflow.server.identity;

import java.util.Optional;

/**
 * Records outside the data directory that a server has belonged to a cluster with a job. That tells
 * an unmounted or emptied volume from a first start. Every method blocks.
 */
public interface HostMarker {
  /** For a host that keeps nothing besides the data directory. */
  HostMarker NONE =
      new HostMarker() {
        @Override
        public Optional<String> findPath() {
          return Optional.empty();
        }

        @Override
        public void saveMarker() {}
      };

  /** Returns the marker's path, if an earlier process of this server has saved it. */
  Optional<String> findPath();

  void saveMarker();
}
