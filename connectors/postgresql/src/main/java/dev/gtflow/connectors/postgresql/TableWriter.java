package dev.gtflow.connectors.postgresql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.SinkBatch;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends batches as one JSON array, which the server expands into rows. */
final class TableWriter {
  private static final JsonFactory JSON = new JsonFactory();
  private static final String SCALAR_FIELD = "value";

  /** An escaped backslash is matched too, so that the text after it is not taken for an escape. */
  private static final Pattern NUL_ESCAPE = Pattern.compile("\\\\(?:\\\\|(u0000))");

  private final Database database;
  private final CursorRow cursorRow;
  private final String tableName;
  private final boolean replacesNul;
  private @Nullable String insertSelect;

  TableWriter(Database database, CursorRow cursorRow, String tableName, boolean replacesNul) {
    this.database = database;
    this.cursorRow = cursorRow;
    this.tableName = tableName;
    this.replacesNul = replacesNul;
  }

  void commitBatches(List<SinkBatch> batches, Cursor cursor) throws SQLException {
    if (insertSelect == null) {
      Schema schema = batches.get(0).schema();
      List<Schema.Field> fields =
          schema.kind() == Schema.Kind.RECORD
              ? schema.fields()
              : List.of(new Schema.Field(SCALAR_FIELD, schema));
      insertSelect = TableMapping.prepareInsert(database, tableName, fields);
    }
    String json = formatRows(batches);
    if (replacesNul) {
      json = NUL_ESCAPE.matcher(json).replaceAll(match -> match.group(1) == null ? "$0" : "\uFFFD");
    }
    cursorRow.commitWithInsert(database, cursor, insertSelect, json);
  }

  private static String formatRows(List<SinkBatch> batches) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      generator.writeStartArray();
      for (SinkBatch batch : batches) {
        if (batch.schema().kind() == Schema.Kind.RECORD) {
          batch.writeJson(generator);
        } else {
          for (String value : batch.toJson()) {
            generator.writeRawValue("{\"" + SCALAR_FIELD + "\":" + value + "}");
          }
        }
      }
      generator.writeEndArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
