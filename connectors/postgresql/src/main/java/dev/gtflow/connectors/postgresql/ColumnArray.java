package dev.gtflow.connectors.postgresql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.RecordJson;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** Builds the PostgreSQL array literal of one column's values. */
final class ColumnArray {
  private static final JsonFactory JSON = new JsonFactory();

  /** How the server interprets the elements. */
  enum Encoding {
    /** As input text of the column's type. */
    TEXT,
    JSON
  }

  record Column(Encoding encoding, @Nullable ValueCheck check) {}

  private final StringBuilder elements = new StringBuilder();
  private final Encoding encoding;
  private final @Nullable ValueCheck check;

  ColumnArray(Column column) {
    encoding = column.encoding();
    check = column.check();
  }

  /** Adds the value that starts at the parser's current token, and moves to its last token. */
  void addValue(JsonParser parser) throws IOException {
    if (!elements.isEmpty()) {
      elements.append(',');
    }
    if (check != null && parser.currentToken().isScalarValue()) {
      check.checkValue(parser);
    }
    boolean isString = parser.hasToken(JsonToken.VALUE_STRING);
    if (isString && encoding == Encoding.TEXT) {
      appendQuoted(parser.getText());
    } else if (isString || parser.currentToken().isStructStart()) {
      StringWriter json = new StringWriter();
      try (JsonGenerator generator = JSON.createGenerator(json)) {
        copyValue(parser, generator);
      }
      if (check != null && !isString) {
        try (JsonParser copy = RecordJson.createParser(json.toString())) {
          copy.nextToken();
          check.checkValue(copy);
        }
      }
      appendQuoted(json.toString());
    } else {
      // Numbers, booleans and null have the same spelling in JSON and in an array.
      elements.append(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
    }
  }

  String toLiteral() {
    return "{" + elements + "}";
  }

  /** Copies numbers as text, because {@code copyCurrentStructure} rounds them to doubles. */
  private static void copyValue(JsonParser parser, JsonGenerator generator) throws IOException {
    do {
      if (parser.currentToken().isNumeric()) {
        generator.writeNumber(parser.getText());
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
  }

  private void appendQuoted(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new ConnectorException(
          "a record contains U+0000, which PostgreSQL cannot store; use --replace-nul");
    }
    elements.append('"').append(text.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
  }
}
