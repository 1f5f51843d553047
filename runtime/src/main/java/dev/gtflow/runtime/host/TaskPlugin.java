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
}
