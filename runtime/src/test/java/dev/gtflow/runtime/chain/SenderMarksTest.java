package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeStep;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SenderMarksTest {
  @Test
  void aMarkCountsOnlyAfterTheTagOfItsDeployment() {
    SenderMarks deployed = createMarks(1);
    SenderMarks upgraded = createMarks(2);
    sendMark(deployed, SenderMarks.computeTag(1), upgraded);
    sendMark(deployed, 20, upgraded);
    assertThat(upgraded.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);

    sendMark(upgraded, 10, createMarks(2));

    assertThat(upgraded.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);
    sendMark(upgraded, SenderMarks.computeTag(2), deployed);
    sendMark(upgraded, 10, deployed);
    assertThat(upgraded.computeLeastMillis()).isEqualTo(10);
  }

  @Test
  void childrenReplaceTheirParentInOneStep() {
    SenderMarks marks = createMarks(1);
    RangeLayout layout = RangeLayout.createEqual(1);
    layout =
        layout.applyStep(
            RangeStep.Begin.createSplit(layout.map().getEntry(0), 100), partition -> 1);
    marks.setSenders(layout);
    receiveMark(marks, 0, 10);
    // The receiver's view may lag behind that of a child.
    receiveMark(marks, 1, 30);
    assertThat(marks.computeLeastMillis()).isEqualTo(10);

    marks.setSenders(layout.applyStep(new RangeStep.Switch(0), partition -> 1));

    assertThat(marks.computeLeastMillis()).isEqualTo(Long.MIN_VALUE);
    receiveMark(marks, 2, 20);
    assertThat(marks.computeLeastMillis()).isEqualTo(20);
  }

  private static SenderMarks createMarks(long deploymentId) {
    SenderMarks marks = new SenderMarks("channel", deploymentId);
    marks.setSenders(RangeLayout.createEqual(1));
    return marks;
  }

  private static void receiveMark(SenderMarks marks, int sender, long timeMillis) {
    marks.receiveMark(new MarkCodec.Mark(sender, timeMillis), (subject, partition, value) -> {});
  }

  /** Also restores the entries that {@code receiver} writes into {@code successor}. */
  private static void sendMark(SenderMarks receiver, long timeMillis, SenderMarks successor) {
    receiver.receiveMark(
        new MarkCodec.Mark(0, timeMillis),
        (subject, sender, value) ->
            successor.restoreEntry(
                new EventTimeEntry(EventTimeEntry.Kind.MARK, subject, 0, 0, sender, new byte[0]),
                Objects.requireNonNull(value)));
  }
}
