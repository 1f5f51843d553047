package dev.gtflow.server;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.runtime.sink.SinkConfig;
import dev.gtflow.runtime.source.SourceConfig;
import dev.gtflow.runtime.task.TaskConfig;
import dev.gtflow.storage.StorageSettings;

/** What a {@link Node} needs besides its environment. */
public record NodeSettings(
    ControlSettings control,
    StorageSettings storage,
    TaskConfig tasks,
    SourceConfig source,
    SinkConfig sink) {
  /** Creates settings with the default bounds for sources and sinks. */
  public NodeSettings(ControlSettings control, StorageSettings storage, TaskConfig tasks) {
    this(
        control,
        storage,
        tasks,
        SourceConfig.scaleToWakeUps(tasks.wakeUpBytes()),
        SinkConfig.DEFAULT);
  }
}
