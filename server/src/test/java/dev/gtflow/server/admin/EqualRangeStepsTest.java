package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeStep;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EqualRangeStepsTest {
  @ParameterizedTest
  @CsvSource({"3, 6, 1", "6, 3, 1", "3, 8, 2", "8, 3, 2", "1, 300, 3", "300, 1, 3", "400, 401, 2"})
  void reachesEqualRangesInFewRounds(int oldCount, int newCount, int expectedRoundCount) {
    RangeLayout layout = RangeLayout.createEqual(oldCount);
    int roundCount = 0;

    for (; !EqualRangeSteps.hasEqualRanges(layout.map(), newCount); roundCount++) {
      List<RangeStep.Begin> steps = EqualRangeSteps.listSteps(layout, newCount);
      assertThat(steps).isNotEmpty();
      for (RangeStep.Begin step : steps) {
        assertThat(step.parents().size() * step.childRanges().size())
            .isBetween(2, RangeStep.MAX_FAN_OUT);
        int parent = step.parents().get(0);
        layout =
            applySteps(layout, step, new RangeStep.Switch(parent), new RangeStep.Start(parent));
      }
    }

    assertThat(roundCount).isEqualTo(expectedRoundCount);
  }

  @Test
  void leavesRangesWhoseChangeHasNotStarted() {
    RangeLayout layout = RangeLayout.createEqual(2);
    layout = applySteps(layout, EqualRangeSteps.listSteps(layout, 32).get(0));
    assertThat(EqualRangeSteps.listSteps(layout, 32))
        .extracting(RangeStep.Begin::parents)
        .containsExactly(List.of(1));

    layout = applySteps(layout, new RangeStep.Switch(0));

    assertThat(EqualRangeSteps.listSteps(layout, 32))
        .extracting(RangeStep.Begin::parents)
        .containsExactly(List.of(1));
  }

  private static RangeLayout applySteps(RangeLayout layout, RangeStep... steps) {
    RangeLayout result = layout;
    for (RangeStep step : steps) {
      result = result.applyStep(step, partition -> 1);
    }
    return result;
  }
}
