package dev.gtflow.runtime.spec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node runs a job only if its code still defines the deployed graph, which names each state of a
 * built-in operator and that state's classes. So a renamed private enum can suspend every such job.
 */
class StoredGraphTest {
  /** Each fixture is {@code WireFormat.encode} of the graph, by the last release of that level. */
  @ParameterizedTest
  @ValueSource(ints = 3)
  void builtInOperatorsImplementTheGraphOfAnEarlierRelease(int formatLevel) throws IOException {
    Path fixture = Path.of("src/test/resources/stored-formats/graph-" + formatLevel + ".bin");
    JobGraph deployed =
        WireFormat.of(JobGraph.class).decode(Bytes.wrap(Files.readAllBytes(fixture)), formatLevel);

    JobGraph graph = Jobs.build(new BuiltInOperatorsJob(), Map.of()).graph();

    for (Stage stage : deployed.stages()) {
      assertThat(graph.getStage(stage.name()).states())
          .as(stage.name())
          .containsAll(stage.states());
    }
    assertThat(graph.implementsGraph(deployed)).isTrue();
  }
}
