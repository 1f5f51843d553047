package dev.gtflow.simulation;

import dev.gtflow.api.operator.Output;

/**
 * An input record after nondeterministic processing. Every sink of {@link ChannelTypesJob} holds
 * these, so output that was released and then rolled back shows as two stamps for one input.
 *
 * @param previousStamp the stamp of the key's previous record, or 0
 * @param padding starts with one {@code v} for each version of the code that stamped the record
 * @param ledgerPosition the record's position in its account's ledger; 0 before that stage
 */
record StampedEvent(
    String key,
    long sequence,
    long stamp,
    long previousStamp,
    String padding,
    long ledgerPosition) {
  static final Output<StampedEvent> OUTPUT = Output.of("stamped", StampedEvent.class);

  private static final int ACCOUNT_COUNT = 5;

  /** Returns the second key. It depends on the stamp, so routing is nondeterministic too. */
  String getAccount() {
    return "account-" + Math.floorMod(stamp, ACCOUNT_COUNT);
  }

  StampedEvent withLedgerPosition(long position) {
    return new StampedEvent(key, sequence, stamp, previousStamp, padding, position);
  }

  @Override
  public String toString() {
    return key
        + "#"
        + sequence
        + " (stamp "
        + stamp
        + " after "
        + previousStamp
        + ", ledger position "
        + ledgerPosition
        + ")";
  }
}
