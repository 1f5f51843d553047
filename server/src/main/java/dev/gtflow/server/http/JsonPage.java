package dev.gtflow.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The records of one HTTP read, and the position that follows them. */
interface JsonPage {
  JsonFactory JSON = new JsonFactory();

  /** In encoded form; the JSON is several times larger. */
  int TARGET_PAGE_BYTES = 1 << 20;

  /** The size of the JSON is checked after this many encoded bytes. */
  int RENDER_STEP_BYTES = 8 << 10;

  List<SinkBatch> batches();

  /**
   * Writes the fields that follow the records, on any thread.
   *
   * @param rest the last batches, which the reply omits; the first may have lost a prefix
   */
  void writePosition(JsonGenerator generator, List<SinkBatch> rest) throws IOException;

  /** Renders the first records, until they exceed {@code maxBytes}, and the position after them. */
  default Bytes renderJson(int maxBytes) {
    Deque<SinkBatch> rest = new ArrayDeque<>(batches());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeArrayFieldStart("records");
      while (!rest.isEmpty() && output.size() < maxBytes) {
        SinkBatch batch = rest.remove();
        SinkBatch prefix = batch.takePrefix(RENDER_STEP_BYTES);
        if (prefix.recordCount() < batch.recordCount()) {
          rest.addFirst(batch.removePrefix(prefix));
        }
        prefix.writeJson(generator);
      }
      generator.writeEndArray();
      writePosition(generator, List.copyOf(rest));
      generator.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.wrap(output.toByteArray());
  }
}
