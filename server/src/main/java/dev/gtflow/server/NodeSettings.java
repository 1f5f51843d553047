package dev.gtflow.server;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.scaling.ScalingLimits;
import dev.gtflow.storage.StorageSettings;

/** What a {@link Node} needs besides its environment. */
public record NodeSettings(
    ControlSettings control,
    StorageSettings storage,
    TaskSettings tasks,
    SourceSettings source,
    SinkSettings sink,
    Topology topology,
    ScalingLimits scaling) {
  /** Creates settings with the default limits for automatic partitions. */
  public NodeSettings(
      ControlSettings control,
      StorageSettings storage,
      TaskSettings tasks,
      SourceSettings source,
      SinkSettings sink,
      Topology topology) {
    this(control, storage, tasks, source, sink, topology, ScalingLimits.DEFAULT);
  }

  /** Creates settings with the default topology, and the default bounds for sources and sinks. */
  public NodeSettings(ControlSettings control, StorageSettings storage, TaskSettings tasks) {
    this(
        control,
        storage,
        tasks,
        SourceSettings.scaleToWakeUps(tasks.wakeUpBytes()),
        SinkSettings.DEFAULT,
        Topology.AUTO);
  }

  public NodeSettings withTopology(Topology newTopology) {
    return new NodeSettings(control, storage, tasks, source, sink, newTopology, scaling);
  }

  public NodeSettings withScaling(ScalingLimits newScaling) {
    return new NodeSettings(control, storage, tasks, source, sink, topology, newScaling);
  }
}
