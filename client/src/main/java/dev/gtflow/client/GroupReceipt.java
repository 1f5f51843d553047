package dev.gtflow.client;

import dev.gtflow.protocol.wire.WireFormat;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What an HTTP member of a reader group holds between two requests.
 *
 * @param recordLimit that of its last page; see {@link PollSize}
 * @param recordCount the size of that page
 */
public record GroupReceipt(MemberState member, int recordLimit, int recordCount) {
  private static final int FORMAT_VERSION = 1;

  public static GroupReceipt createNew(RandomGenerator random) {
    return new GroupReceipt(MemberState.createNew(random), PollSize.INITIAL_RECORD_COUNT, 0);
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static GroupReceipt decode(String text) {
    GroupReceipt receipt =
        TokenText.decode(
            GroupReceipt.class,
            text,
            Map.of(FORMAT_VERSION, WireFormat.of(GroupReceipt.class)::decode));
    if (receipt.recordLimit < 1) {
      throw new IllegalArgumentException(
          "recordLimit must be positive, got " + receipt.recordLimit);
    }
    receipt.member.positions().forEach(position -> Cursor.decode(position.cursor()));
    return receipt;
  }

  public String encode() {
    return TokenText.encode(GroupReceipt.class, FORMAT_VERSION, this);
  }
}
