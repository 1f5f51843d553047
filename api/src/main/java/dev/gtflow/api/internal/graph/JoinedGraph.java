package dev.gtflow.api.internal.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The graphs of several jobs as one, whose stages are named {@code JOB/STAGE}. A linked sink and
 * its source become stateless stages with a channel between them, so every type rule applies across
 * jobs.
 */
public final class JoinedGraph {
  private final Map<String, Stage> stagesByName = new LinkedHashMap<>();
  private final List<Channel> channels = new ArrayList<>();

  public void addJob(String jobName, JobGraph graph) {
    for (Stage stage : graph.stages()) {
      String name = qualifyName(jobName, stage.name());
      stagesByName.put(
          name,
          new Stage(
              name,
              stage.kind(),
              stage.key(),
              stage.keyRule(),
              stage.inputs(),
              stage.outputs(),
              stage.states(),
              stage.windows()));
    }
    for (Channel channel : graph.channels()) {
      channels.add(
          new Channel(
              channel.name(),
              qualifyName(jobName, channel.fromStage()),
              channel.outputIndex(),
              qualifyName(jobName, channel.toStage()),
              channel.inputIndex(),
              channel.type()));
    }
  }

  /** Connects a source to its sink. The caller checks that the element can be converted. */
  public void addLink(String jobName, Stage source, SinkLink link) {
    Stage sink = requireNonNull(stagesByName.get(qualifyName(link.jobName(), link.sinkName())));
    ChannelType promised = sink.inputs().get(0).requiredType();
    Stage.OutputPort output = source.outputs().get(0);
    ChannelType type =
        new ChannelType(
            output.element(),
            promised.ordering(),
            promised.delivery(),
            promised.isComplete() && link.isComplete());
    // Each consumer has a stage of its own, since it may read another version of the element.
    String readerName = qualifyName(jobName, source.name());
    String senderName = sink.name() + ">" + readerName;
    putTransform(senderName, sink.inputs(), List.of(output));
    putTransform(readerName, List.of(new Stage.InputPort("first", type)), source.outputs());
    for (Channel input : List.copyOf(channels)) {
      if (input.toStage().equals(sink.name())) {
        channels.add(
            new Channel(
                input.name(), input.fromStage(), input.outputIndex(), senderName, 0, input.type()));
      }
    }
    channels.add(new Channel(sink.name(), senderName, 0, readerName, 0, type));
  }

  /** The jobs must be well-formed, and their links must form no cycle. */
  public List<String> findViolations() {
    return TypeChecker.findTypeViolations(
        new JobGraph(List.copyOf(stagesByName.values()), List.copyOf(channels)));
  }

  private void putTransform(
      String name, List<Stage.InputPort> inputs, List<Stage.OutputPort> outputs) {
    stagesByName.put(
        name,
        new Stage(
            name,
            StageKind.TRANSFORM,
            Optional.empty(),
            SourceKeyRule.NONE,
            inputs,
            outputs,
            List.of(),
            Optional.empty()));
  }

  private static String qualifyName(String jobName, String stageName) {
    return jobName + "/" + stageName;
  }
}
