package dev.gtflow.runtime.run;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.StoreModel.Cell;
import dev.gtflow.runtime.run.StoreModel.Key;
import dev.gtflow.runtime.run.StoreModel.Value;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RunWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Draws keys and flushes from spaces that are small enough for writes to meet. */
final class RandomFlush {
  static final List<Integer> COLUMNS = List.of(0, 1, 2, 256, Position.MAX_COLUMN);

  /** A deletion of the cells from {@code from} up to {@code to}. */
  private record Range(Cell from, Cell to, Consumer<RunWriter> write) {}

  private final SplittableRandom random;
  private final List<Key> keys;
  private final int maxWriteCount;
  private final int subkeyByteCount;
  private final double deletionRate;
  private final double expiryRate;

  RandomFlush(SplittableRandom random) {
    this.random = random;
    // Few hashes give collisions, and the multiples of 2^28 include the bounds of split ranges.
    int hashBits = random.nextBoolean() ? 4 : Integer.SIZE;
    keys =
        IntStream.range(0, 1 << random.nextInt(10))
            .mapToObj(
                unused -> new Key(random.nextInt() << (Integer.SIZE - hashBits), drawBytes(3, 256)))
            .distinct()
            .toList();
    maxWriteCount = 2 << random.nextInt(7);
    subkeyByteCount = 2 << random.nextInt(5);
    deletionRate = random.nextDouble(0.5);
    expiryRate = random.nextBoolean() ? 0 : random.nextDouble();
  }

  List<Key> listKeys(HashRange range) {
    return keys.stream().filter(key -> range.containsHash(key.hash())).sorted().toList();
  }

  Cell drawCell(Key key) {
    int column = COLUMNS.get(random.nextInt(1 + random.nextInt(COLUMNS.size())));
    Bytes subkey = drawBytes(3, subkeyByteCount);
    if (random.nextInt(20) == 0) {
      subkey = Bytes.concatenate(List.of(subkey, Bytes.wrap(new byte[40]), drawBytes(1, 2)));
    }
    return new Cell(key, column, subkey);
  }

  /** Applies the same writes to {@code writer} and {@code model}. */
  void writeFlush(RunWriter writer, StoreModel model, HashRange range, long time) {
    List<Key> candidates = listKeys(range);
    double keyRate =
        Math.min(1, random.nextDouble(200.0 / maxWriteCount) / Math.max(1, candidates.size()));
    for (Key key : candidates) {
      if (random.nextDouble() < keyRate) {
        writer.startKey(key.hash(), key.bytes());
        writeKey(writer, model, key, time);
      }
    }
  }

  private void writeKey(RunWriter writer, StoreModel model, Key key, long time) {
    NavigableMap<Cell, List<Consumer<RunWriter>>> writes = new TreeMap<>();
    while (random.nextDouble() < deletionRate) {
      Range range = drawRange(key);
      if (range.from().compareTo(range.to()) < 0) {
        model.entries.subMap(range.from(), range.to()).clear();
      }
      writes.computeIfAbsent(range.from(), unused -> new ArrayList<>()).add(range.write());
    }
    Set<Cell> cells = new TreeSet<>();
    IntStream.range(0, random.nextInt(maxWriteCount)).forEach(unused -> cells.add(drawCell(key)));
    Bytes commonValue = drawBytes(9, 256);
    for (Cell cell : cells) {
      Consumer<RunWriter> write;
      if (random.nextDouble() < deletionRate / 2) {
        model.entries.remove(cell);
        write = target -> target.delete(cell.column(), cell.subkey());
      } else {
        Value value = drawValue(commonValue, time);
        model.entries.put(cell, value);
        write =
            target ->
                target.put(
                    cell.column(), cell.subkey(), value.schema(), value.expiry(), value.bytes());
      }
      writes.computeIfAbsent(cell, unused -> new ArrayList<>()).add(write);
    }
    writes.values().forEach(list -> list.forEach(write -> write.accept(writer)));
  }

  private Value drawValue(Bytes commonValue, long time) {
    return new Value(
        random.nextInt(10) == 0 ? random.nextInt() : 0,
        random.nextDouble() < expiryRate ? time + random.nextInt(-5, 100) : RunWriter.NO_EXPIRY,
        random.nextInt(4) > 0 ? commonValue : drawBytes(random.nextInt(50) == 0 ? 2000 : 12, 256));
  }

  private Range drawRange(Key key) {
    Cell from = drawCell(key);
    int column = from.column();
    Cell columnEnd = new Cell(key, column + 1, Bytes.EMPTY);
    Bytes to = drawCell(key).subkey();
    return switch (random.nextInt(12)) {
      case 0 ->
          new Range(
              new Cell(key, 0, Bytes.EMPTY),
              new Cell(key, Integer.MAX_VALUE, Bytes.EMPTY),
              RunWriter::deleteKey);
      case 1 ->
          new Range(
              new Cell(key, column, Bytes.EMPTY), columnEnd, writer -> writer.deleteColumn(column));
      case 2 ->
          new Range(from, columnEnd, writer -> writer.deleteRange(column, from.subkey(), null));
      default ->
          new Range(
              from,
              new Cell(key, column, to),
              writer -> writer.deleteRange(column, from.subkey(), to));
    };
  }

  private Bytes drawBytes(int maxLength, int byteCount) {
    byte[] bytes = new byte[random.nextInt(maxLength + 1)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(byteCount) * (256 / byteCount));
    }
    return Bytes.wrap(bytes);
  }
}
