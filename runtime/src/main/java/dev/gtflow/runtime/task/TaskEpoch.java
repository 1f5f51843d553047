package dev.gtflow.runtime.task;

import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;

/** What the classes of one epoch of a task share, so that none of them needs {@link Task}. */
record TaskEpoch(
    TaskSpec spec,
    NodeServices services,
    HostPort host,
    TaskLoop loop,
    TaskMonitor monitor,
    TaskLifecycle lifecycle) {
  void reportMilestone(Milestone milestone) {
    loop.executeOnMainLoop(() -> host.reportMilestone(milestone));
  }
}
