package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.StateSpec;
import java.util.Map;

/** Creates columns that belong to no store, and only consume the updates of a state. */
final class SkippedColumns {
  private SkippedColumns() {}

  /** Returns the columns of one state, by their names. */
  static Map<String, Column> createColumns(KeyedStore store, String name, StateSpec state) {
    String largeName = name + CollectionColumn.NAME_SUFFIX;
    CollectionColumn large = new CollectionColumn(store, largeName);
    return switch (state.kind()) {
      case VALUE ->
          Map.of(
              name,
              new ValueColumn<>(store, Codecs.BYTES),
              name + KeyedStore.VALUE_ROW_SUFFIX,
              new RowColumn<>(store, RowLayout.countStateWords(state.schemas().get(0))));
      case LIST -> Map.of(name, new ListColumn<>(store, Codecs.BYTES, large), largeName, large);
      case MAP ->
          Map.of(name, new MapColumn<>(store, Codecs.BYTES, Codecs.BYTES, large), largeName, large);
      case ORDERED_MAP -> Map.of(name, large);
      case ROW -> Map.of(name, new RowColumn<>(store, state.schemas().get(0).constants().size()));
      case TIMER -> Map.of(name, new TimerColumn(store, name));
      case IDLE_TIMER ->
          Map.of(name, new RowColumn<>(store, IdleTimerColumn.Field.values().length));
      case RECORD_COUNT -> Map.of(name, new CountColumn(store));
    };
  }
}
