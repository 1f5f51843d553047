package dev.gtflow.server.group;

import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A job's reader groups, as a part of a task's checkpoints. */
final class GroupTable implements CheckpointParticipant {
  static final String SECTION_NAME = "reader-groups";

  private static final int FORMAT_VERSION = 1;
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  /** The whole state of each group that has changed. */
  private record Section(int version, List<ReaderGroup.State> groups, List<GroupId> deletedIds) {}

  private final RandomGenerator random;
  private final Map<GroupId, ReaderGroup> groups =
      new TreeMap<>(Comparator.comparing(GroupId::sinkName).thenComparing(GroupId::name));
  private final Set<GroupId> changedIds = new LinkedHashSet<>();
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> nextWrite = new CompletableFuture<>();
  private boolean isSnapshotComplete = true;

  GroupTable(RandomGenerator random) {
    this.random = random;
  }

  Optional<ReaderGroup> findGroup(GroupId id) {
    return Optional.ofNullable(groups.get(id));
  }

  Collection<ReaderGroup> getGroups() {
    return groups.values();
  }

  ReaderGroup putGroup(ReaderGroup.State state) {
    ReaderGroup group = new ReaderGroup(state, random);
    groups.put(state.id(), group);
    changedIds.add(state.id());
    return group;
  }

  void deleteGroup(GroupId id) {
    if (groups.remove(id) != null) {
      changedIds.add(id);
    }
  }

  /** A member's sequence alone needs no write, since a repeat of that request changes nothing. */
  <T> T updateGroup(ReaderGroup group, Function<ReaderGroup, T> update) {
    ListGroups.Group before = group.describeGroup();
    T result = update.apply(group);
    if (!group.describeGroup().equals(before)) {
      changedIds.add(before.id());
    }
    return result;
  }

  /** Returns a future that completes when all changes so far are durable. */
  CompletableFuture<Void> whenDurable() {
    return hasChanges() ? nextWrite : lastWrite;
  }

  @Override
  public boolean hasChanges() {
    return !changedIds.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    if (!isSnapshotComplete) {
      changedIds.addAll(groups.keySet());
    }
    Section section =
        new Section(
            FORMAT_VERSION,
            changedIds.stream()
                .flatMap(id -> findGroup(id).stream())
                .map(ReaderGroup::getState)
                .toList(),
            changedIds.stream().filter(id -> !groups.containsKey(id)).toList());
    changedIds.clear();
    isSnapshotComplete = true;
    CompletableFuture<Void> write = nextWrite;
    lastWrite = write;
    nextWrite = new CompletableFuture<>();
    return new CheckpointSection(FORMAT.encode(section), () -> write.complete(null));
  }

  @Override
  public void restoreSection(Bytes encoded) {
    Section section = FORMAT.decode(encoded);
    FormatVersions.requireVersion("a job's reader groups", section.version, FORMAT_VERSION);
    section.groups.forEach(this::putGroup);
    section.deletedIds.forEach(this::deleteGroup);
    changedIds.clear();
  }

  @Override
  public void beginSnapshot() {
    isSnapshotComplete = groups.isEmpty();
  }

  @Override
  public boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }
}
