package dev.gtflow.runtime.route;

import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeStep;
import java.util.ArrayList;
import java.util.List;

/** Applies whole splits and merges to a layout. */
public final class RangeChanges {
  private RangeChanges() {}

  /** Returns {@code begin} and the steps that finish it. */
  public static List<RangeStep> listSteps(RangeStep.Begin begin) {
    int first = begin.parents().get(0);
    List<RangeStep> steps =
        new ArrayList<>(List.of(begin, new RangeStep.Switch(first), new RangeStep.Start(first)));
    begin.parents().forEach(parent -> steps.add(new RangeStep.FinishParent(parent)));
    return steps;
  }

  public static RangeLayout applyChange(RangeLayout layout, RangeStep.Begin begin) {
    RangeLayout result = layout;
    for (RangeStep step : listSteps(begin)) {
      result = result.applyStep(step, partition -> 1);
    }
    return result;
  }
}
