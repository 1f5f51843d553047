package dev.gtflow.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.system.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link HostMarker} that is named after the server's address. Its first line has a version and a
 * hash of the node token, so a cluster with new credentials ignores it. Each further line names a
 * server. A server also runs if the file is inaccessible.
 */
public final class HostMarkerFile implements HostMarker {
  private static final Logger LOG = LoggerFactory.getLogger(HostMarkerFile.class);

  private final Path directory;
  private final Path file;
  private final String header;

  public HostMarkerFile(Path directory, Peer address, String nodeToken) {
    this.directory = directory;
    file = directory.resolve("server-" + address.host() + "-" + address.port());
    header = "1 " + UUID.nameUUIDFromBytes(nodeToken.getBytes(UTF_8));
  }

  @Override
  public Optional<Content> readMarker() {
    try {
      List<String> lines = Files.readAllLines(file);
      if (lines.indexOf(header) != 0) {
        return Optional.empty();
      }
      return Optional.of(
          new Content(
              file.toString(), lines.stream().skip(1).map(HostMarkerFile::parseServer).toList()));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  @Override
  public void saveMarker(List<ServerAddress> servers) {
    List<String> lines =
        Stream.concat(
                Stream.of(header),
                servers.stream().map(server -> server.nodeId() + "@" + server.address()))
            .toList();
    try {
      PrivateFiles.createDirectories(directory);
      Path temporaryFile = PrivateFiles.createFile(Path.of(file + ".tmp"));
      Files.write(
          temporaryFile, lines, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot write {}, so this server cannot tell an unmounted volume from a first start; set XDG_STATE_HOME to a writable directory outside data.directory: {}",
          file,
          e.toString());
    }
  }

  private static ServerAddress parseServer(String line) {
    int separatorIndex = line.indexOf('@');
    return new ServerAddress(
        line.substring(0, Math.max(0, separatorIndex)),
        Peer.parse(line.substring(separatorIndex + 1)));
  }
}
