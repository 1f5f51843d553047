package dev.gtflow.connectors.postgresql;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Refuses the values that PostgreSQL would silently change when it converts them to a type.
 *
 * @param subject names the column or attribute in errors
 * @param attributes of a composite type, or of an array's composite elements; otherwise empty
 */
record ValueCheck(String subject, ScalarRule rule, Map<String, ValueCheck> attributes) {
  /**
   * Describes a type. Domains, arrays and ranges name the type that they are built on. The column
   * rngmultitypid exists only from PostgreSQL 14 on.
   */
  private static final String TYPE_QUERY =
      """
      SELECT typname, typrelid, coalesce(nullif(typbasetype, 0), rngsubtype,
        CASE WHEN typcategory = 'A' THEN typelem END), typtypmod, rngsubtype
      FROM pg_type LEFT JOIN pg_range
        ON oid IN (rngtypid, (to_jsonb(pg_range) ->> 'rngmultitypid')::oid)
      WHERE oid = ?::oid\
      """;

  /** Returns the checks of the columns of a table, or the attributes of a composite, by name. */
  static Map<String, ValueCheck> loadChecks(
      Database database, String relation, String prefix, boolean allowsRounding)
      throws SQLException {
    String query =
        """
        SELECT attname, atttypid, atttypmod FROM pg_attribute
        WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped\
        """;
    Map<String, ValueCheck> checks = new TreeMap<>();
    for (List<String> column : database.executeStatement(query, relation)) {
      String subject = prefix + column.get(0);
      int modifier = Integer.parseInt(column.get(2));
      boolean isRange = false;
      List<String> type = database.executeStatement(TYPE_QUERY, column.get(1)).get(0);
      while (type.get(2) != null) {
        modifier = Math.max(modifier, Integer.parseInt(type.get(3)));
        isRange |= type.get(4) != null;
        type = database.executeStatement(TYPE_QUERY, type.get(2)).get(0);
      }
      ScalarRule rule =
          type.get(0).equals("money") && !parsesDecimalMoney(database)
              ? new ScalarRule(
                  text -> false,
                  "lc_monetary does not read 1.25 as that amount; change its type to numeric")
              : ScalarRule.forType(type.get(0), modifier, allowsRounding);
      checks.put(
          column.get(0),
          new ValueCheck(
              subject,
              isRange ? rule.applyToBounds() : rule,
              loadChecks(database, type.get(1), subject + ".", allowsRounding)));
    }
    return checks;
  }

  /** A locale with a decimal comma takes the point for a group separator, and ignores it. */
  private static boolean parsesDecimalMoney(Database database) throws SQLException {
    return !database.executeStatement("SELECT 1 WHERE 1.25::money::text LIKE '%1.25%'").isEmpty();
  }

  boolean acceptsAllValues() {
    return rule.equals(ScalarRule.ANY) && attributes.isEmpty();
  }

  /** Checks the value that starts at the parser's current token, and moves to its last token. */
  void checkValue(JsonParser parser) throws IOException {
    if (acceptsAllValues() || parser.hasToken(JsonToken.VALUE_NULL)) {
      parser.skipChildren();
    } else if (parser.hasToken(JsonToken.START_ARRAY)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        checkValue(parser);
      }
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      while (parser.nextValue() != JsonToken.END_OBJECT) {
        ValueCheck attribute = attributes.get(parser.currentName());
        if (attribute == null) {
          throw new ConnectorException(
              "column %s has no attribute for the field \"%s\", only %s"
                  .formatted(subject, parser.currentName(), attributes.keySet()));
        }
        attribute.checkValue(parser);
      }
    } else if (!attributes.isEmpty()) {
      throw new ConnectorException(
          "column " + subject + " has a composite type, which takes only a nested record");
    } else if (!rule.acceptsValue(parser.getText())) {
      throw new ConnectorException(
          "column %s cannot store \"%.100s\" unchanged: %s"
              .formatted(subject, parser.getText(), rule.explanation()));
    }
  }
}
