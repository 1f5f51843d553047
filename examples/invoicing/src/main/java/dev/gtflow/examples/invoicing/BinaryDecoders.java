package dev.gtflow.examples.invoicing;

import dev.gtflow.examples.invoicing.InvoicingJob.Position;
import dev.gtflow.examples.invoicing.InvoicingJob.Purchase;
import dev.gtflow.examples.invoicing.proto.Telemetry.PositionReport;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;

/** Decodes positions with the Protobuf library, and fuel purchases with that of Avro. */
final class BinaryDecoders {
  private static final GenericDatumReader<GenericRecord> PURCHASE_READER =
      new GenericDatumReader<>(loadSchema("purchase.avsc"));

  private BinaryDecoders() {}

  static Position decodePosition(byte[] key, byte[] value) throws IOException {
    PositionReport report = PositionReport.parseFrom(value);
    // Protobuf gives absent fields a default, so even an empty value is a valid message.
    if (key.length == 0 || report.getCustomer().isEmpty() || report.getTimeMillis() == 0) {
      throw new IOException("a position needs a key, a customer and a time");
    }
    return new Position(
        report.getGateway(),
        new String(key, StandardCharsets.UTF_8),
        report.getCustomer(),
        report.getZone(),
        Instant.ofEpochMilli(report.getTimeMillis()),
        BigDecimal.valueOf(report.getOdometerMeters(), 3));
  }

  static Purchase decodePurchase(byte[] key, byte[] value) throws IOException {
    GenericRecord record =
        PURCHASE_READER.read(null, DecoderFactory.get().binaryDecoder(value, null));
    return new Purchase(
        record.get("issuer").toString(),
        UUID.fromString(record.get("id").toString()),
        Optional.of(record.get("truck").toString()),
        record.get("customer").toString(),
        Instant.ofEpochMilli((Long) record.get("time")),
        BigDecimal.valueOf((Long) record.get("cents"), 2));
  }

  private static Schema loadSchema(String resourceName) {
    try (InputStream content = BinaryDecoders.class.getResourceAsStream(resourceName)) {
      return new Schema.Parser().parse(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
