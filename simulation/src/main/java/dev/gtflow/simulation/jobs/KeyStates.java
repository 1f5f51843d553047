package dev.gtflow.simulation.jobs;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/** One state of each kind, either of the runtime or of the reference model. */
record KeyStates(
    RowState<Field> row,
    ValueState<Long> number,
    ValueState<Cell> value,
    MapState<Long, Cell> map,
    OrderedMapState<String, Cell> orderedMap,
    ListState<Cell> list,
    KeyedTimer timer) {
  enum Field {
    FIRST,
    SECOND
  }

  record Cell(long digest, String text) {
    long computeHash() {
      return 31 * digest + text.hashCode();
    }
  }

  private enum ReorderedField {
    SECOND,
    FIRST
  }

  record ReorderedCell(String text, long digest) {}

  private record ReorderedRow(RowState<ReorderedField> row) implements RowState<Field> {
    @Override
    public long get(Field field) {
      return row.get(ReorderedField.valueOf(field.name()));
    }

    @Override
    public void set(Field field, long value) {
      row.set(ReorderedField.valueOf(field.name()), value);
    }

    @Override
    public void clear() {
      row.clear();
    }
  }

  private static final Codec<Cell> CELLS = Codecs.ofRecord(Cell.class);
  private static final Codec<Cell> REORDERED_CELLS =
      Codecs.ofConverted(
          Codecs.ofRecord(ReorderedCell.class),
          cell -> new Cell(cell.digest, cell.text),
          cell -> new ReorderedCell(cell.text, cell.digest));

  /** A change of {@code isReordered} changes the stored schemas, so the upgrade is a migration. */
  static KeyStates requestStates(KeyedContext<?> context, boolean isReordered) {
    Codec<Cell> codec = isReordered ? REORDERED_CELLS : CELLS;
    return new KeyStates(
        isReordered
            ? new ReorderedRow(context.getRowState("row", ReorderedField.class))
            : context.getRowState("row", Field.class),
        context.getValueState("number", Codecs.LONG),
        context.getValueState("value", codec),
        context.getMapState("map", Codecs.LONG, codec),
        context.getOrderedMapState("ordered-map", Codecs.STRING, codec),
        context.getListState("list", codec),
        context.getTimer("distant", StateProgram::checkTimer));
  }

  /** Returns the states of one key, in plain collections. */
  static KeyStates createReference() {
    return new KeyStates(
        new ReferenceStates.Row<>(),
        new ReferenceStates.Value<>(),
        new ReferenceStates.Value<>(),
        new ReferenceStates.Entries<>(),
        new ReferenceStates.OrderedEntries<>(),
        new ReferenceStates.Elements<>(),
        new ReferenceStates.Timer());
  }
}
