package dev.gtflow.connectors.postgresql;

import dev.gtflow.connectors.common.ConnectorException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The target of a saved position.
 *
 * @param table the result of {@link TableMapping#TARGET_QUERY}; empty if it is unknown
 * @param lastExchange the {@linkplain FieldNames#findLastExchange exchange of field names} that the
 *     table's columns reflect
 */
record TableTarget(String table, int lastExchange) {
  private static final Pattern EXCHANGE_SUFFIX = Pattern.compile("@(\\d+)$");

  static TableTarget decode(String text) {
    Matcher suffix = EXCHANGE_SUFFIX.matcher(text);
    return suffix.find()
        ? new TableTarget(text.substring(0, suffix.start()), Integer.parseInt(suffix.group(1)))
        : new TableTarget(text, 0);
  }

  String encode() {
    return lastExchange == 0 ? table : formatWithExchange();
  }

  /**
   * Throws if fields have exchanged their names since the rows of {@code saved} were written.
   *
   * @param previousTarget the value of --continue-from, which confirms that the table was adapted
   */
  void requireSameNames(TableTarget saved, Optional<String> previousTarget) {
    if (!saved.table.isEmpty()
        && lastExchange > saved.lastExchange
        && !saved.isConfirmedBy(previousTarget)) {
      throw new ConnectorException(
          ("an upgrade has given one field's name to another, so new rows would differ in meaning from"
                  + " stored ones. Use ALTER TABLE RENAME COLUMN to give each column its field's current name,"
                  + " then add --continue-from '%s'")
              .formatted(saved.formatWithExchange()));
    }
  }

  /** Returns whether {@code previousTarget} names both this table and its last exchange. */
  boolean isConfirmedBy(Optional<String> previousTarget) {
    return previousTarget.equals(Optional.of(formatWithExchange()));
  }

  private String formatWithExchange() {
    return table + "@" + lastExchange;
  }
}
