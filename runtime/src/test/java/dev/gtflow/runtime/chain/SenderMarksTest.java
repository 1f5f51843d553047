package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SenderMarksTest {
  @Test
  void aMarkCountsOnlyAfterTheTagOfItsDeployment() {
    SenderMarks deployed = new SenderMarks("channel", 1, 1);
    SenderMarks upgraded = new SenderMarks("channel", 1, 2);
    sendMark(deployed, SenderMarks.computeTag(1), upgraded);
    sendMark(deployed, 20, upgraded);
    assertThat(upgraded.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);

    sendMark(upgraded, 10, new SenderMarks("channel", 1, 2));

    assertThat(upgraded.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);
    sendMark(upgraded, SenderMarks.computeTag(2), deployed);
    sendMark(upgraded, 10, deployed);
    assertThat(upgraded.computeLeastMillis()).isEqualTo(10);
  }

  /** Also restores the entries that {@code receiver} writes into {@code successor}. */
  private static void sendMark(SenderMarks receiver, long timeMillis, SenderMarks successor) {
    receiver.receiveMark(
        new MarkCodec.Mark(0, timeMillis),
        (subject, sender, value) ->
            successor.restoreEntry(
                new EventTimeEntry(EventTimeEntry.Kind.MARK, subject, 0, 0, sender, new byte[0]),
                value));
  }
}
