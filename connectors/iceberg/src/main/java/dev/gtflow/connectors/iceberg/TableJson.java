package dev.gtflow.connectors.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;

/** The JSON of the records that are stored as properties of a table or a snapshot. */
final class TableJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          // Schema.isByteSequence is no component.
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .build();

  private TableJson() {}

  static String encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T decodeValue(String json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
