package dev.gtflow.control.metadata;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;
import java.util.Optional;

/** What brings a replica up to date: a snapshot, or the encoded batches by their Raft index. */
public record MetadataUpdate(Optional<Bytes> snapshot, Map<Long, Bytes> batches) {}
