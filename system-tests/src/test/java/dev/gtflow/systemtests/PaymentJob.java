package dev.gtflow.systemtests;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.RecordFormat;
import java.util.Optional;

/** Copies payments from a JSON and a CSV source, and drops any that arrive out of order. */
public final class PaymentJob implements Job {
  private static final Key<String> PAYER = Key.ofString("payer");

  record Payment(String payer, long seq, @Decimal(scale = 2) long amount, Optional<String> note) {}

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    copyPayments(pipeline, "json", RecordFormat.ofJson(Payment.class).withProducerParsing());
    copyPayments(pipeline, "csv", RecordFormat.ofCsv(Payment.class));
  }

  private static void copyPayments(Pipeline pipeline, String name, RecordFormat<Payment> format) {
    pipeline
        .readRecords(name, format, PAYER, "payer")
        .deduplicate(name + "-increasing", Payment::seq)
        .writeTo(name + "-payments", Guarantee.orderedBy(PAYER).exactlyOnce());
  }
}
