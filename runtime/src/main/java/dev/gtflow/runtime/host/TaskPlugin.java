package dev.gtflow.runtime.host;

import dev.gtflow.runtime.task.TaskContext;

/** Extends the tasks of a node with components, such as source ingest or sink storage. */
public interface TaskPlugin {
  /** Called once on the main loop, before any task starts. Subscribe to messages here. */
  void start(TaskRouter router);

  /**
   * Called on the loop of each new CHAIN or RELAY task, before restore. Register components,
   * checkpoint participants, source queues and sink writers here.
   */
  void install(TaskContext context);

  /**
   * Called instead of {@link #install} for the epochs in which a new task of a repartitioning only
   * imports state. The participants that it registers become part of the task's first snapshot.
   */
  default void installImport(TaskContext context) {}
}
