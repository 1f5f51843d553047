package dev.gtflow.connectors.iceberg;

import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;

/** The times from {@code fromMicros} until before {@code toMicros}, in one top-level column. */
record TimeRange(int columnId, long fromMicros, long toMicros) {
  boolean containsTime(long micros) {
    return micros != Times.NONE && micros >= fromMicros && micros < toMicros;
  }

  /** Returns a filter that accepts at least the rows of this range. */
  Expression createFilter(org.apache.iceberg.Schema schema) {
    NestedField column = schema.findField(columnId);
    long unitMicros = Times.convertColumn(column.type(), 1);
    long first = Math.floorDiv(fromMicros, unitMicros);
    long last = Math.floorDiv(toMicros - 1, unitMicros);
    return Expressions.and(
        Expressions.greaterThanOrEqual(column.name(), first),
        Expressions.lessThanOrEqual(column.name(), last));
  }
}
