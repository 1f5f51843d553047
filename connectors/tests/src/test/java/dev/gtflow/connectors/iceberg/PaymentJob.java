package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;

/** Copies encoded records with a producer's key. An upgrade can change the record of its sink. */
public final class PaymentJob implements Job {
  public record Payment(long number, String accountId) {}

  public record Transfer(String payer, long number, String currency) {}

  static final Key<String> ACCOUNT = Key.ofString("account");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var guarantee = Guarantee.orderedBy(ACCOUNT).exactlyOnce();
    var payments = pipeline.readRecords("payments", Codecs.ofRecord(Payment.class), ACCOUNT);
    if (parameters.getBoolean("hasCurrency", false)) {
      payments
          .map(
              "convert",
              Codecs.ofRecord(Transfer.class),
              payment -> new Transfer(payment.accountId, payment.number, "USD"))
          .writeTo("copies", guarantee);
    } else {
      payments
          .map("convert", Codecs.ofRecord(Payment.class), payment -> payment)
          .writeTo("copies", guarantee);
    }
    pipeline
        .readRecords("transfers", Codecs.ofRecord(Transfer.class), ACCOUNT)
        .writeTo("replayed", guarantee);
  }
}
