package dev.gtflow.simulation.jobs;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/** The custom operators of a {@link GeneratedJob}. */
final class GeneratedOperators {
  static final Output<Item> ITEMS = Item.OUTPUT;
  static final Output<Item> SIDE_ITEMS = new Output<>("side-items", ITEMS.codec());

  private static final int HISTORY_LENGTH = 4;

  private enum Field {
    SUM
  }

  private GeneratedOperators() {}

  /** Divides the items among two outputs and the dead letters. */
  static OneInputOperator<Item> createSplitter(StageContext context) {
    Emitter<Item> items = context.getEmitter(ITEMS);
    Emitter<Item> sideItems = context.getEmitter(SIDE_ITEMS);
    return item -> {
      (item.sequence() % 2 == 0 ? items : sideItems).emit(item);
      if (item.sequence() % 5 == 0) {
        throw new IllegalArgumentException("the sequence is a multiple of 5");
      }
    };
  }

  /**
   * Emits running sums, whose terms move from a list to a map, a value and a row as they age. A
   * negative sequence throws after changing all four.
   */
  static <K> OneInputOperator<Item> createSummer(KeyedContext<K> context) {
    ListState<Item> list = context.getListState("list", ITEMS.codec());
    MapState<Long, Long> map = context.getMapState("map", Codecs.LONG, Codecs.LONG);
    ValueState<Long> value = context.getValueState("value", Codecs.LONG);
    RowState<Field> row = context.getRowState("row", Field.class);
    Emitter<Item> output = context.getEmitter(ITEMS);
    return item -> {
      list.add(item);
      while (list.size() > (item.sequence() % 11 == 0 ? 0 : HISTORY_LENGTH)) {
        Item oldest = removeFirst(list);
        map.put(oldest.sequence(), oldest.digest());
      }
      if (item.sequence() % 7 == 0) {
        map.forEach((sequence, digest) -> value.set(value.getOrDefault(0L) + digest));
        map.clear();
      }
      if (item.sequence() % 3 == 0) {
        row.add(Field.SUM, value.getOrDefault(0L));
        value.clear();
      }
      long[] sum = {row.get(Field.SUM) + value.getOrDefault(0L)};
      list.forEach(element -> sum[0] += element.digest());
      map.forEach((sequence, digest) -> sum[0] += digest);
      output.emit(item.withDigest(sum[0]));
      requirePositiveSequence(item);
    };
  }

  /** Runs a {@link StateProgram} for each item. A negative sequence throws after it. */
  static OneInputOperator<Item> createProgramRunner(
      KeyedContext<String> context, boolean isReordered) {
    KeyStates states = KeyStates.requestStates(context, isReordered);
    Emitter<Item> output = context.getEmitter(ITEMS);
    return new OneInputOperator<>() {
      @Override
      public void prefetch(Item item) {
        StateProgram.runReads(states, item.digest(), Math.abs(item.sequence()));
      }

      @Override
      public void process(Item item) {
        output.emit(runProgram(states, item));
        requirePositiveSequence(item);
      }
    };
  }

  static Item runProgram(KeyStates states, Item item) {
    return item.withDigest(
        StateProgram.runProgram(states, item.digest(), Math.abs(item.sequence()), item.isAudit()));
  }

  /** Mixes the digests of the items that have the same index in both inputs. */
  record Zipper(ListState<Item> first, ListState<Item> second, Emitter<Item> output)
      implements TwoInputOperator<Item, Item> {
    Zipper(KeyedContext<String> context) {
      this(
          context.getListState("first", ITEMS.codec()),
          context.getListState("second", ITEMS.codec()),
          context.getEmitter(ITEMS));
    }

    @Override
    public void processFirst(Item item) {
      first.add(item);
      emitPair();
    }

    @Override
    public void processSecond(Item item) {
      second.add(item);
      emitPair();
    }

    private void emitPair() {
      if (!first.isEmpty() && !second.isEmpty()) {
        output.emit(removeFirst(first).mixDigest(removeFirst(second).digest()));
      }
    }
  }

  private static void requirePositiveSequence(Item item) {
    if (item.sequence() < 0) {
      throw new IllegalArgumentException("the sequence is negative");
    }
  }

  private static Item removeFirst(ListState<Item> list) {
    Item item = requireNonNull(list.peekFirst());
    list.removeFirst();
    return item;
  }
}
