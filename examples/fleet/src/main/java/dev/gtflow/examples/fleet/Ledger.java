package dev.gtflow.examples.fleet;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.RowState;

/** Numbers each customer's charges and keeps the running balance. */
final class Ledger implements OneInputOperator<Charge> {
  private enum Account {
    LINE_COUNT,
    BALANCE_MILLICENTS
  }

  private final RowState<Account> account;
  private final Emitter<BillingLine> billingLines;

  Ledger(KeyedContext<String> context) {
    account = context.getRowState("account", Account.class);
    billingLines = context.getEmitter(BillingLine.OUTPUT);
  }

  @Override
  public void process(Charge charge) {
    long lineNo = account.add(Account.LINE_COUNT, 1);
    long balance = account.add(Account.BALANCE_MILLICENTS, charge.amountMillicents());
    billingLines.emit(
        new BillingLine(
            charge.customerId(),
            lineNo,
            charge.truckId(),
            charge.segmentNo(),
            charge.amountMillicents(),
            balance));
  }
}
