package dev.gtflow.examples.statements;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;

/** Reads the invoicing job's output, and adds it up for each customer and for each month. */
public final class StatementsJob implements Job {
  /** The fields that this job needs of the invoicing job's record. */
  record Invoice(String customer, LocalDate month, BigDecimal amount) {}

  record Revenue(LocalDate month, BigDecimal amount) {}

  private static final ZoneId TIME_ZONE = ZoneId.of("Europe/Berlin");
  private static final Key<String> CUSTOMER = Key.ofString("customer");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var invoices =
        pipeline.readSinkEvents(
            "invoicing", "invoices", Codecs.ofRecord(Invoice.class), CUSTOMER, Invoice::customer);
    invoices
        .process("balance", Codecs.ofRecord(Invoice.class), StatementsJob::addToBalance)
        .writeTo("balances", Guarantee.orderedBy(CUSTOMER).exactlyOnce());

    WindowAggregate<String, Invoice, BigDecimal, Revenue> total =
        new WindowAggregate<>(
            Codecs.DECIMAL,
            BigDecimal.ZERO,
            (sum, invoice) -> sum.add(invoice.amount),
            Codecs.ofRecord(Revenue.class),
            (company, month, sum) ->
                new Revenue(LocalDate.ofInstant(month.getStart(), TIME_ZONE), sum));
    invoices
        .keyBy(Key.ofString("company"), invoice -> "")
        .aggregateWindows("monthly", EventWindows.ofMonths(TIME_ZONE), total)
        .writeTo("revenue", Guarantee.unordered().exactlyOnce());
  }

  /** Emits each invoice with the customer's total so far as its amount. */
  private static OneInputOperator<Invoice> addToBalance(
      KeyedContext<String> context, Emitter<Invoice> balances) {
    var balance = context.getValueState("balance", Codecs.DECIMAL);
    return invoice -> {
      BigDecimal total = balance.getOrDefault(BigDecimal.ZERO).add(invoice.amount);
      balance.set(total);
      balances.emit(new Invoice(invoice.customer, invoice.month, total));
    };
  }
}
