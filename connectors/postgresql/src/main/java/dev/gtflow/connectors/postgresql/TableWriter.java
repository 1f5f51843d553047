package dev.gtflow.connectors.postgresql;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.RecordJsonWriter;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.RecordJson;
import dev.gtflow.connectors.common.SinkCommand;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends batches as one array for each column, which the server expands into rows. */
final class TableWriter {
  private static final String SCALAR_FIELD = "value";

  /** The SQL states of unique and exclusion violations. */
  private static final Pattern CONFLICT_SQL_STATE = Pattern.compile("23505|23P01");

  /** An escaped backslash is matched too, so that the text after it is not taken for an escape. */
  private static final Pattern NUL_ESCAPE = Pattern.compile("\\\\(?:\\\\|(u0000))");

  /** The changes of values that the operator has accepted. */
  enum AllowedChange {
    REPLACE_NUL,
    REPLACE_INVALID_UTF8,
    ROUND
  }

  private final Database database;
  private final CursorRow cursorRow;
  private final String tableName;
  private final List<String> keyFields;
  private final Set<AllowedChange> allowedChanges;
  private final Optional<String> previousTarget;
  private TableMapping.@Nullable Insert insert;

  TableWriter(
      Database database,
      CursorRow cursorRow,
      String tableName,
      List<String> keyFields,
      Set<AllowedChange> allowedChanges,
      Optional<String> previousTarget) {
    this.keyFields = keyFields;
    this.database = database;
    this.cursorRow = cursorRow;
    this.tableName = tableName;
    this.allowedChanges = allowedChanges;
    this.previousTarget = previousTarget;
  }

  /** Encodes {@code batches}. Only the first call uses the connection, to map the table. */
  SinkCommand.Transaction prepareTransaction(List<SinkBatch> batches, Cursor cursor) {
    TableMapping.Insert statement = getInsert(batches.get(0));
    List<ColumnArray> columns = statement.columns().stream().map(ColumnArray::new).toList();
    batches.forEach(batch -> addRows(batch, columns));
    List<String> literals = columns.stream().map(ColumnArray::toLiteral).toList();
    return () -> {
      try {
        cursorRow.commitWithInsert(database, cursor, statement, literals);
      } catch (SQLException e) {
        throw convertCommitFailure(e, batches);
      }
    };
  }

  /**
   * An upsert omits a key's earlier records, one of which may free a value of another unique index.
   * Each retry has fewer records, so a conflict is permanent only for a single record.
   */
  private ConnectorException convertCommitFailure(SQLException failure, List<SinkBatch> batches) {
    boolean isRetryable =
        !keyFields.isEmpty()
            && CONFLICT_SQL_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
            && batches.stream().mapToInt(SinkBatch::recordCount).sum() > 1;
    return isRetryable
        ? new ConnectorException(
            "PostgreSQL: " + failure.getMessage(), failure, ConnectorException.Kind.TRANSIENT)
        : Database.convertFailure(failure);
  }

  TableMapping.Insert getInsert(SinkBatch batch) {
    if (insert == null) {
      Schema schema = batch.schema();
      List<Schema.Field> fields =
          schema.kind() == Schema.Kind.RECORD
              ? schema.fields()
              : List.of(new Schema.Field(SCALAR_FIELD, schema));
      try {
        insert =
            TableMapping.prepareInsert(
                database,
                tableName,
                fields,
                batch.history(),
                keyFields,
                cursorRow.decodeSavedTarget(),
                previousTarget,
                allowedChanges.contains(AllowedChange.ROUND));
      } catch (SQLException e) {
        throw Database.convertFailure(e);
      }
    }
    return insert;
  }

  private void addRows(SinkBatch batch, List<ColumnArray> columns) {
    boolean hasFields = batch.schema().kind() == Schema.Kind.RECORD;
    try (JsonParser parser = RecordJson.createParser(formatJson(batch))) {
      while (parser.nextToken() != null) {
        if (hasFields) {
          for (int index = 0; parser.nextValue() != JsonToken.END_OBJECT; index++) {
            columns.get(index).addValue(parser);
          }
        } else {
          columns.get(0).addValue(parser);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String formatJson(SinkBatch batch) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    batch.writeJsonLines(output);
    String json = output.toString(StandardCharsets.UTF_8);
    if (json.contains("\\uDC") && batch.hasInvalidText()) {
      if (!allowedChanges.contains(AllowedChange.REPLACE_INVALID_UTF8)) {
        throw new ConnectorException(
            "a record contains invalid UTF-8, which PostgreSQL cannot store; use --replace-invalid-utf8");
      }
      json = replaceEscapes(json, RecordJsonWriter.INVALID_BYTE_ESCAPE);
    }
    return allowedChanges.contains(AllowedChange.REPLACE_NUL)
        ? replaceEscapes(json, NUL_ESCAPE)
        : json;
  }

  /** Writes U+FFFD for each match of the first group of {@code pattern}. */
  private static String replaceEscapes(String json, Pattern pattern) {
    return pattern.matcher(json).replaceAll(match -> match.group(1) == null ? "$0" : "\uFFFD");
  }
}
