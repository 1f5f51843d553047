package dev.gtflow.examples.miswired;

import static dev.gtflow.api.Guarantee.orderedBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;

/**
 * A job that compiles but is rejected. Its charges are ordered by truck, while its ledger needs
 * them ordered by customer. Adding {@code commitArrivalOrder} after {@code keyBy} corrects it.
 */
public final class MiswiredJob implements Job {
  private record Charge(String truckId, String customerId, long amountCents) {
    static Charge parseLine(Text line) {
      String[] fields = line.toString().split(",", -1);
      return new Charge(fields[0], fields[1], Long.parseLong(fields[2]));
    }
  }

  private record Balance(String customerId, long balanceCents) {}

  private static final Key<String> TRUCK = Key.ofString("truckId");
  private static final Key<String> CUSTOMER = Key.ofString("customerId");
  private static final Output<Balance> BALANCES = Output.of("balances", Balance.class);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    pipeline
        .readLines("trips", TRUCK, ',', 0)
        .map("parse", Codecs.ofRecord(Charge.class), Charge::parseLine)
        .declareChannel("charges", orderedBy(TRUCK, CUSTOMER).exactlyOnce())
        .keyBy(CUSTOMER, Charge::customerId)
        .process("ledger", orderedBy(CUSTOMER).exactlyOnce(), MiswiredJob::createLedger, BALANCES)
        .get(BALANCES)
        .writeTo("balances", orderedBy(CUSTOMER).exactlyOnce());
  }

  private static OneInputOperator<Charge> createLedger(KeyedContext<String> context) {
    ValueState<Long> balance = context.getValueState("balance", Codecs.LONG);
    Emitter<Balance> balances = context.getEmitter(BALANCES);
    return charge -> {
      long balanceCents = balance.getOrDefault(0L) + charge.amountCents();
      balance.set(balanceCents);
      balances.emit(new Balance(charge.customerId(), balanceCents));
    };
  }
}
