package com.example;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;

/** Reads lines of the form {@code account,amount} and writes each account's running balance. */
public final class AccountsJob implements Job {
  record Payment(Text account, long cents) {}

  record Balance(String account, long cents) {}

  private static final Key<Text> ACCOUNT = Key.ofText("account");
  private static final Output<Payment> PAYMENTS = Output.of("payments", Payment.class);
  private static final Output<Balance> BALANCES = Output.of("balances", Balance.class);

  private static final LineFormat FORMAT = new LineFormat(',');
  private static final LineFormat.TextField ACCOUNT_FIELD = FORMAT.addIdentifier(32);
  private static final LineFormat.NumberField CENTS_FIELD = FORMAT.addExactDecimal(9, 2);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var byAccount = orderedBy(ACCOUNT).exactlyOnce();
    var lines = pipeline.readLines("payments", ACCOUNT, ',', 0);
    var parse = lines.process("parse", AccountsJob::createParser, PAYMENTS, DeadLetter.OUTPUT);
    var payments = parse.get(PAYMENTS).keyBy(ACCOUNT, Payment::account);
    var ledger = payments.process("ledger", byAccount, AccountsJob::createLedger, BALANCES);

    ledger.get(BALANCES).writeTo("balances", byAccount);
    parse.get(DeadLetter.OUTPUT).writeTo("invalid-lines", unordered().exactlyOnce());
  }

  private static OneInputOperator<Text> createParser(StageContext context) {
    FieldReader fields = FORMAT.createReader();
    Emitter<Payment> payments = context.getEmitter(PAYMENTS);
    return line -> {
      if (!fields.parseLine(line)) {
        throw new IllegalArgumentException(
            "expected ACCOUNT,AMOUNT, with 1 to 32 of A-Z a-z 0-9 _ - and whole cents such as -2.50");
      }
      payments.emit(new Payment(fields.get(ACCOUNT_FIELD), fields.get(CENTS_FIELD)));
    };
  }

  private static OneInputOperator<Payment> createLedger(KeyedContext<Text> context) {
    ValueState<Long> balance = context.getValueState("balance", Codecs.LONG);
    Emitter<Balance> balances = context.getEmitter(BALANCES);
    return payment -> {
      long cents = Math.addExact(balance.getOrDefault(0L), payment.cents());
      balance.set(cents);
      balances.emit(new Balance(payment.account().toString(), cents));
    };
  }
}
