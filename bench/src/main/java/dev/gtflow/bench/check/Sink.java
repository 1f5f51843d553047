package dev.gtflow.bench.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.Locale;

/** A sink of the fleet job. */
public enum Sink {
  SEGMENTS(OutputRecord.Segment.class),
  FUEL_TAX(OutputRecord.FuelTax.class),
  BILLING(OutputRecord.BillingLine.class),
  ALERTS(OutputRecord.Alert.class),
  REJECTS(OutputRecord.Reject.class),
  DUPLICATES(OutputRecord.Duplicate.class),
  RETIRED(OutputRecord.RetiredTruck.class);

  private static final JsonMapper STRICT_MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private final Class<? extends OutputRecord> recordType;

  Sink(Class<? extends OutputRecord> recordType) {
    this.recordType = recordType;
  }

  /** Returns the sink's name in the job. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Class<? extends OutputRecord> getRecordType() {
    return recordType;
  }

  OutputRecord parseRecord(String json) throws JsonProcessingException {
    return STRICT_MAPPER.readValue(json, recordType);
  }
}
