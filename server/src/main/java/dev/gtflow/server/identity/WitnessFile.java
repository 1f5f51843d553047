package dev.gtflow.server.identity;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.storage.witness.JournalPositions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The persisted observations of each server, this one included. */
record WitnessFile(long clusterId, Map<String, List<Observation>> observations) {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final String PATH = "journal/positions";
  private static final int FORMAT_VERSION = 2;

  /** Version 1, which was also the server's identity. */
  record Version1(String nodeId, List<Position> positions, Witnesses witnesses) {
    record Position(Member server, JournalPositions journals, long raftPosition) {}

    record Witnesses(List<ServerAddress> peers, int quorum) {}
  }

  /** A file's content, and the original if that had version 1. */
  record Loaded(WitnessFile content, Optional<Version1> original) {}

  /** A missing, corrupt or unreadable file reads as empty. */
  static Loaded readFrom(Disk disk) {
    WireReader reader = null;
    try {
      reader = ChecksummedContent.readContent(disk, PATH).orElse(null);
    } catch (UncheckedIOException e) {
      LOG.warn("{}; the file is being rebuilt", e.getMessage());
    }
    if (reader == null) {
      return new Loaded(new WitnessFile(0, Map.of()), Optional.empty());
    }
    int version = reader.readVarInt();
    if (version == 1) {
      return migrateFile(WireFormat.of(Version1.class).read(reader, FormatLevel.V1));
    }
    FormatVersions.requireVersion(PATH, version, FORMAT_VERSION);
    return new Loaded(
        WireFormat.of(WitnessFile.class).read(reader, FormatLevel.V2), Optional.empty());
  }

  void writeTo(Disk disk) throws IOException {
    disk.replaceFile(
        PATH,
        ChecksummedContent.encodeContent(FORMAT_VERSION, WitnessFile.class, this, size -> size));
  }

  private static Loaded migrateFile(Version1 file) {
    Map<String, List<Observation>> observations = new TreeMap<>();
    for (Version1.Position position : file.positions()) {
      long incarnation = position.server().incarnation();
      WriteCounts counts =
          new WriteCounts(
              position.journals().checkpoint(),
              position.journals().output(),
              position.raftPosition());
      observations.put(
          position.server().nodeId(),
          List.of(new Observation(new Incarnations(incarnation, incarnation), 0, counts)));
    }
    return new Loaded(new WitnessFile(0, observations), Optional.of(file));
  }
}
