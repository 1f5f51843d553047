package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.List;
import java.util.stream.Collectors;

/** The fields that identify a row. Without any, every record is a new row. */
record UpsertKey(List<Integer> fieldIndexes) {
  static UpsertKey findFields(List<Schema.Field> fields, List<String> keyNames) {
    List<String> names = fields.stream().map(Schema.Field::name).toList();
    for (String name : keyNames) {
      // A unique index treats nulls as different from each other.
      if (!names.contains(name)
          || fields.get(names.indexOf(name)).schema().kind() == Schema.Kind.OPTIONAL) {
        throw new ConnectorException(
            "--upsert-key \"%s\" must be one of the fields %s, and not optional"
                .formatted(name, names));
      }
    }
    return new UpsertKey(keyNames.stream().map(names::indexOf).distinct().toList());
  }

  /** Returns the text that follows the column definitions of a new table. */
  String formatConstraint(List<String> columns) {
    return fieldIndexes.isEmpty() ? "" : ", PRIMARY KEY (" + joinKeyColumns(columns) + ")";
  }

  /**
   * One statement may change a row only once, so it keeps the last of each key's rows. They stay in
   * order, on which another unique index may depend.
   */
  String formatInsert(String table, List<String> columns, String query) {
    String columnList = String.join(", ", columns);
    if (fieldIndexes.isEmpty()) {
      return "INSERT INTO %s (%s) %s".formatted(table, columnList, query);
    }
    return """
        INSERT INTO %1$s (%2$s) SELECT %2$s FROM (
          SELECT DISTINCT ON (%3$s) *
          FROM (SELECT *, row_number() OVER () AS "row number" FROM (%4$s) AS named(%2$s)) AS numbered
          ORDER BY %3$s, "row number" DESC) AS latest
        ORDER BY "row number" ON CONFLICT (%3$s) DO UPDATE SET %5$s\
        """
        .formatted(
            table,
            columnList,
            joinKeyColumns(columns),
            query,
            columns.stream()
                .map(column -> column + " = excluded." + column)
                .collect(Collectors.joining(", ")));
  }

  private String joinKeyColumns(List<String> columns) {
    return fieldIndexes.stream().map(columns::get).collect(Collectors.joining(", "));
  }
}
