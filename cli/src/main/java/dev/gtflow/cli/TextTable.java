package dev.gtflow.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Rows of cells, printed in aligned columns. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  TextTable(Object... headings) {
    widths = new int[headings.length];
    addRow(headings);
  }

  /** Replaces control characters, since a stall cause may quote a record. */
  static String sanitizeText(Object value) {
    return value.toString().replaceAll("\\p{Cc}", " ");
  }

  void addRow(Object... cells) {
    List<String> row = Arrays.stream(cells).map(TextTable::sanitizeText).toList();
    Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    rows.add(row);
  }

  void printRows(PrintWriter output) {
    String format =
        Arrays.stream(widths)
            .mapToObj(width -> "%-" + Math.max(1, width) + "s")
            .collect(Collectors.joining("  "));
    rows.forEach(row -> output.println(format.formatted(row.toArray()).stripTrailing()));
  }
}
