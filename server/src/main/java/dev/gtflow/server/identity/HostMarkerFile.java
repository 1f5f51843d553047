package dev.gtflow.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.system.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link HostMarker} that is named after the server's address. It holds a hash of the node token,
 * so a cluster with new credentials ignores it. A server also runs if the file is inaccessible.
 */
public final class HostMarkerFile implements HostMarker {
  private static final Logger LOG = LoggerFactory.getLogger(HostMarkerFile.class);

  private final Path directory;
  private final Path file;
  private final String content;

  public HostMarkerFile(Path directory, Peer address, String nodeToken) {
    this.directory = directory;
    file = directory.resolve("server-" + address.host() + "-" + address.port());
    content = "1 " + UUID.nameUUIDFromBytes(nodeToken.getBytes(UTF_8)) + "\n";
  }

  @Override
  public Optional<String> findPath() {
    try {
      return Files.readString(file).equals(content)
          ? Optional.of(file.toString())
          : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  @Override
  public void saveMarker() {
    try {
      PrivateFiles.createDirectories(directory);
      try (FileChannel channel = PrivateFiles.openFile(file)) {
        channel.write(ByteBuffer.wrap(content.getBytes(UTF_8)));
        channel.truncate(content.length()).force(true);
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot write {}, so this server cannot tell an unmounted volume from a first start; set XDG_STATE_HOME to a writable directory outside data.directory: {}",
          file,
          e.toString());
    }
  }
}
