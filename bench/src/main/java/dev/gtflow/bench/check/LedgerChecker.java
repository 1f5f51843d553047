package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.BillingLine;
import java.util.HashMap;
import java.util.Map;

/** Checks that each customer's line numbers are consecutive and its balance is the running sum. */
final class LedgerChecker {
  private final Violations violations;
  private final Map<String, BillingLine> lastLines = new HashMap<>();

  LedgerChecker(Violations violations) {
    this.violations = violations;
  }

  void checkLine(BillingLine line) {
    BillingLine previous = lastLines.put(line.customerId(), line);
    long lineNo = previous == null ? 1 : previous.lineNo() + 1;
    long balance = line.amountMillicents() + (previous == null ? 0 : previous.balanceMillicents());
    if (line.lineNo() != lineNo || line.balanceMillicents() != balance) {
      violations.add(
          "billing: read %s, expected lineNo %d and balance %d".formatted(line, lineNo, balance));
    }
  }
}
