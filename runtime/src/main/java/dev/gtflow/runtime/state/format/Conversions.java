package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The migrations that a store's runs have outlived. An entry's schema number is the count of those
 * before its flush, and it passes through all later ones when it is read.
 */
public final class Conversions {
  private static final WireFormat<StepList> FORMAT = WireFormat.of(StepList.class);

  /** One migration. It lists only the columns whose encoding it changes, or which it removes. */
  public record Step(MigrationRules rules, List<Change> changes) {}

  /**
   * What a migration does to one column.
   *
   * @param targetId the column that gets the content. It differs only for a value's row
   * @param suffix what the column's name adds to its state's
   * @param to the new schemas of the state, or none if it is removed
   */
  public record Change(int id, int targetId, StateSpec from, String suffix, List<Schema> to) {}

  /**
   * Converts one column from one schema number to the present one.
   *
   * @param first describes the stored content
   * @param fieldMaps for a row, each step's old index of each new field, or -1
   */
  public record Conversion(Change first, List<ValueConverter> converters, List<int[]> fieldMaps) {
    public Text convertValue(Text stored) {
      Text value = stored;
      for (ValueConverter converter : converters) {
        byte[] bytes =
            converter.convertRecord(value.getArray(), value.getOffset(), value.getLength());
        value = Text.wrap(bytes, 0, bytes.length);
      }
      return value;
    }

    public long[] convertRow(long[] stored) {
      long[] fields = stored;
      for (int[] oldIndexes : fieldMaps) {
        long[] previous = fields;
        fields = new long[oldIndexes.length];
        for (int index = 0; index < fields.length; index++) {
          fields[index] = oldIndexes[index] < 0 ? 0 : previous[oldIndexes[index]];
        }
      }
      return fields;
    }
  }

  private record StepList(List<Step> steps) {}

  private record StoredColumn(int id, int schemaNumber) {}

  private final Map<StoredColumn, Optional<Conversion>> conversions = new HashMap<>();
  private List<Step> steps;

  public Conversions(List<Step> steps) {
    this.steps = steps;
  }

  public static Conversions decode(Bytes encoded) {
    return new Conversions(encoded.isEmpty() ? List.of() : FORMAT.decode(encoded).steps());
  }

  public Bytes encode() {
    return steps.isEmpty() ? Bytes.EMPTY : FORMAT.encode(new StepList(steps));
  }

  public List<Step> getSteps() {
    return steps;
  }

  /** The store must have no entries yet. */
  void setSteps(List<Step> adopted) {
    steps = adopted;
    conversions.clear();
  }

  /** Returns the number that a flush gives its entries. */
  public int getSchemaNumber() {
    return steps.size();
  }

  /** Returns empty if the column's encoding has not changed since {@code schemaNumber}. */
  public Optional<Conversion> findConversion(int id, int schemaNumber) {
    return schemaNumber == steps.size()
        ? Optional.empty()
        : conversions.computeIfAbsent(new StoredColumn(id, schemaNumber), this::createConversion);
  }

  /** Converts the value of an entry of a large collection. */
  public Text convertEntry(int id, int schemaNumber, Text value) {
    Optional<Conversion> conversion = findConversion(id, schemaNumber);
    return conversion.isPresent() ? conversion.get().convertValue(value) : value;
  }

  private Optional<Conversion> createConversion(StoredColumn column) {
    Conversion conversion = null;
    for (Step step : steps.subList(column.schemaNumber, steps.size())) {
      int id = conversion == null ? column.id : conversion.first.targetId;
      Optional<Change> change = step.changes.stream().filter(each -> each.id == id).findAny();
      if (change.isPresent()) {
        if (conversion == null) {
          conversion = new Conversion(change.get(), new ArrayList<>(), new ArrayList<>());
        }
        addChange(conversion, change.get(), new SchemaResolver(step.rules));
      }
    }
    return Optional.ofNullable(conversion);
  }

  private static void addChange(Conversion conversion, Change change, SchemaResolver resolver) {
    if (change.to.isEmpty()) {
      return;
    }
    // A value's schema is the last one of every kind of state.
    Schema from = change.from.schemas().get(change.to.size() - 1);
    Schema to = change.to.get(change.to.size() - 1);
    if (change.from.kind() == StateSpec.Kind.ROW) {
      conversion.fieldMaps.add(resolver.mapRowFields(from, to));
    } else {
      conversion.converters.add(resolver.resolveRecordForm(change.from.name(), from, to));
    }
  }
}
