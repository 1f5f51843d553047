package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SenderMarksTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpgradeNeedsANewTagOnlyInAFinalizedCluster(boolean isFinalized) {
    SenderMarks deployed = new SenderMarks("channel", 1, 1);
    SenderMarks upgraded = new SenderMarks("channel", 1, 2);
    sendMark(deployed, SenderMarks.computeTag(1), isFinalized, upgraded);
    sendMark(deployed, 20, isFinalized, upgraded);
    assertThat(upgraded.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);

    sendMark(upgraded, 10, isFinalized, new SenderMarks("channel", 1, 2));

    assertThat(upgraded.computeLeastMillis()).isEqualTo(isFinalized ? Long.MIN_VALUE : 10);
  }

  /** Also restores the entries that {@code receiver} writes into {@code successor}. */
  private static void sendMark(
      SenderMarks receiver, long timeMillis, boolean isFinalized, SenderMarks successor) {
    receiver.receiveMark(
        new MarkCodec.Mark(0, timeMillis),
        isFinalized,
        (subject, sender, value) ->
            successor.restoreEntry(
                new EventTimeEntry(EventTimeEntry.Kind.MARK, subject, 0, 0, sender, new byte[0]),
                value));
  }
}
