package dev.gtflow.client;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Formats the states of one schema. A writer costs more to create than to use. Thread-safe. */
final class StateFormatter {
  private final Schema schema;

  /** Null while a thread uses it; another then creates its own. */
  private final AtomicReference<@Nullable RecordJsonWriter> idleWriter = new AtomicReference<>();

  StateFormatter(Schema schema) {
    this.schema = schema;
  }

  String formatImage(Bytes image) {
    RecordJsonWriter writer = idleWriter.getAndSet(null);
    if (writer == null) {
      writer = RecordJsonWriter.createExactWriter(schema);
    }
    String json = writer.formatRecord(image);
    idleWriter.set(writer);
    return json;
  }
}
