package dev.gtflow.connectors.iceberg;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import java.io.IOException;

/**
 * A field of a record that is a line of text.
 *
 * @param index the index between delimiters, or {@link #JSON_MEMBER}
 */
record LineField(String name, int delimiter, int index) {
  static final int JSON_MEMBER = -1;

  private static final JsonFactory JSON = new JsonFactory();
  private static final Text MISSING = Text.of("");

  /** Returns a function that yields the field's text, which is empty if the line lacks it. */
  KeyExtractor createExtractor() {
    return index == JSON_MEMBER
        ? this::extractMember
        : SourceKeyRule.ofField((char) delimiter, index).createKeyExtractor();
  }

  private Text extractMember(Text line) {
    try (JsonParser parser =
        JSON.createParser(line.getArray(), line.getOffset(), line.getLength())) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String member; (member = parser.nextFieldName()) != null; parser.skipChildren()) {
          JsonToken value = parser.nextToken();
          if (member.equals(name) && (value == JsonToken.VALUE_STRING || value.isNumeric())) {
            return Text.of(parser.getText());
          }
        }
      }
      return MISSING;
    } catch (IOException e) {
      // An archive also stores invalid lines.
      return MISSING;
    }
  }
}
