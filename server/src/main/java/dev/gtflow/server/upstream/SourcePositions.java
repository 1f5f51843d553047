package dev.gtflow.server.upstream;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.restore.ParentSection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The checkpoint section of one source that reads a sink. A split copies its positions, and a merge
 * keeps those of both parents until they can be joined. Task loop only.
 */
final class SourcePositions implements CheckpointParticipant {
  private static final int FORMAT_VERSION = 1;
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  /** Each section replaces the previous one. */
  record Section(List<SourcePosition> positions, List<SelectorEnd> selectorEnds) {}

  /** A position as the task has it, which is encoded only for a checkpoint. */
  record Position(HashRange range, Optional<Cursor> cursor, long markMillis) {}

  private final HashRange range;
  private final NavigableMap<Long, Position> positionsByStart = new TreeMap<>();

  /** The keys have the job id 0. */
  private final Map<TaskId, SelectorEnd> selectorEnds = new TreeMap<>();

  private List<SourcePosition> durablePositions = List.of();
  private boolean isChanged;
  private boolean isSnapshotDue;

  SourcePositions(HashRange range) {
    this.range = range;
    replacePositions(List.of(SourcePosition.createInitial(range)));
  }

  /** A retired task drops every section with this prefix. */
  static String getSectionName(String sourceName) {
    return "source/" + sourceName + "/cursors";
  }

  /** Returns the positions in hash order. They cover the task's range. */
  List<Position> listPositions() {
    return List.copyOf(positionsByStart.values());
  }

  /** Returns what a successor of this epoch would restore at least. */
  List<SourcePosition> listDurablePositions() {
    return durablePositions;
  }

  long computeMarkMillis() {
    return positionsByStart.values().stream().mapToLong(Position::markMillis).min().orElseThrow();
  }

  /** Replaces the positions within the range of {@code position}, which must not cut any. */
  void setPosition(Position position) {
    if (!position.equals(positionsByStart.get(position.range().start()))) {
      positionsByStart.subMap(position.range().start(), position.range().end()).clear();
      positionsByStart.put(position.range().start(), position);
      isChanged = true;
    }
  }

  /** Returns one end for each partition that this task or an ancestor has divided by keys. */
  List<SelectorEnd> listSelectorEnds() {
    return List.copyOf(selectorEnds.values());
  }

  /** Call it with the change of a position, in whose section it is then stored. */
  void advanceSelectorEnd(SelectorEnd end) {
    selectorEnds.merge(
        new TaskId(0, end.groupId(), end.partition()),
        end,
        BinaryOperator.maxBy(Comparator.comparingLong(SelectorEnd::offset)));
  }

  /** Returns the sections from which a new task takes its part of its parents' positions. */
  List<ParentSection> listParentSections(String sourceName, Map<TaskId, HashRange> parents) {
    List<ParentSection> sections = new ArrayList<>();
    if (!parents.isEmpty()) {
      positionsByStart.clear();
    }
    parents.forEach(
        (parent, parentRange) -> {
          SourcePositions inherited = new SourcePositions(parentRange);
          sections.add(
              new ParentSection(
                  parent,
                  getSectionName(sourceName),
                  inherited,
                  () -> {
                    inherited.listPositions().forEach(this::importPosition);
                    inherited.listSelectorEnds().stream()
                        .filter(end -> end.range().overlaps(range))
                        .forEach(this::advanceSelectorEnd);
                  }));
        });
    return sections;
  }

  /** A child's first snapshot, or the sections that this epoch has replayed, are durable. */
  void finishRestore() {
    durablePositions = encodePositions();
  }

  @Override
  public boolean hasChanges() {
    return isChanged;
  }

  @Override
  public CheckpointSection writeSection() {
    isChanged = false;
    isSnapshotDue = false;
    List<SourcePosition> positions = encodePositions();
    WireWriter writer = new WireWriter();
    writer.writeByte(FORMAT_VERSION);
    FORMAT.write(writer, new Section(positions, listSelectorEnds()));
    return new CheckpointSection(writer.toBytes(), () -> durablePositions = positions);
  }

  @Override
  public void restoreSection(Bytes data) {
    WireReader reader = new WireReader(data);
    FormatVersions.requireVersion("a source's cursors", reader.readByte(), FORMAT_VERSION);
    Section section = FORMAT.read(reader);
    replacePositions(section.positions());
    section.selectorEnds().forEach(this::advanceSelectorEnd);
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  private void importPosition(Position position) {
    position
        .range()
        .intersect(range)
        .ifPresent(
            part -> setPosition(new Position(part, position.cursor(), position.markMillis())));
  }

  private void replacePositions(List<SourcePosition> stored) {
    positionsByStart.clear();
    stored.forEach(each -> positionsByStart.put(each.range().start(), each.decode()));
  }

  List<SourcePosition> encodePositions() {
    return positionsByStart.values().stream()
        .map(
            each ->
                new SourcePosition(
                    each.range(), each.cursor().map(Cursor::encode), each.markMillis()))
        .toList();
  }
}
