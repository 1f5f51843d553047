package dev.gtflow.examples.miswired;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.TypeChecker;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MiswiredJobTest {
  @Test
  void isRejectedWithTheChannelBothTypesAndTheRemedy() {
    JobGraph graph = Jobs.load(MiswiredJob.class.getClassLoader(), Map.of()).graph();

    assertThatThrownBy(() -> TypeChecker.checkGraph(graph))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContainingAll(
            "channel \"charges\"",
            "requires <Charge, key-ordered(customerId), exactly-once>",
            "is <Charge, key-ordered(customerId, truckId), exactly-once>",
            "commitArrivalOrder");
  }
}
