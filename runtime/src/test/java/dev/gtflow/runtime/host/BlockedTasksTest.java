package dev.gtflow.runtime.host;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.WaitTracker;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.LogService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Simulated code cannot block, so the test marks each task's monitor as being in user code. */
class BlockedTasksTest {
  private final Simulator simulator = new Simulator(1);
  private final BlockedTasks blockedTasks = new BlockedTasks();
  private final List<Long> replacedEpochs = new ArrayList<>();
  private final ExecutionPlan plan;
  private final TaskGroup group;
  private final JobInfo job;
  private final MemoryClusterView view;
  private final NodeServices services;
  private TaskState state = TaskState.RUNNING;

  BlockedTasksTest() throws JobRejectedException {
    LoadedJob code = Jobs.build(TestJobs.createTwoStageJob(line -> line), Map.of());
    plan = Planner.createPlan(code.graph(), new PlanOptions(3, Map.of(), true, 0));
    group = new TaskGroup(plan.getChainOf("out").groupId(), TaskGroup.Kind.CHAIN, 3);
    job = new JobInfo(1, "job", 1, JobState.RUNNING, List.of(group), Bytes.EMPTY);
    view = new MemoryClusterView("a", job, Map.of());
    view.setEpochRequestListener(replacedEpochs::add);
    SimulatedProcess process = simulator.startNode(new Peer("a", 1), simulator.createDisk());
    LogService logs = new MemoryLogStore().createService(process.getMainLoop());
    services =
        new NodeServices(
            process,
            new Messenger(process),
            view,
            view,
            logs,
            new Metrics(),
            process::getWallClockMillis);
    assignPartitions(1, 0, 1, 2);
  }

  @Test
  void replacesABlockedEpochOnceAndItsSuccessorWhenTheCodeReturns() {
    assertThat(blockTask(0, 1, ofSeconds(19))).isEmpty();
    assertThat(blockTask(0, 1, ofSeconds(21))).containsExactly(1L, 2L);
  }

  @Test
  void replacesAnEpochWhoseFactoryBlocksItsRestore() {
    state = TaskState.RESTORING;

    assertThat(blockTask(0, 1, ofSeconds(21))).containsExactly(1L, 2L);
  }

  @Test
  void slowCodeGetsTwiceItsPreviousDuration() {
    blockTask(0, 1, ofSeconds(30));

    assertThat(blockTask(0, 3, ofSeconds(59))).isEmpty();
    assertThat(blockTask(0, 3, ofSeconds(63))).containsExactly(3L, 4L);
  }

  @Test
  void prunesOnlyTheTimeoutsOfTasksWithoutAnAssignment() {
    blockTask(0, 1, ofSeconds(30));
    blockTask(1, 1, ofSeconds(30));
    assignPartitions(2, 1, 2);

    blockTask(2, 1, ofSeconds(30));

    assertThat(blockTask(0, 3, ofSeconds(30))).containsExactly(3L, 4L);
    assertThat(blockTask(1, 3, ofSeconds(30))).isEmpty();
  }

  /** Blocks a task for {@code duration}, with two requests at its end. Returns replaced epochs. */
  private List<Long> blockTask(int partition, long epoch, Duration duration) {
    TaskSpec spec =
        new TaskSpec(job.listTasks().get(partition), epoch, job, group, plan, TaskSettings.DEFAULT);
    TickSchedule ticks = new TickSchedule(ofSeconds(1).toNanos(), () -> 0, () -> 0);
    TaskHandle handle =
        new TaskHandle(
            spec,
            services,
            new StateMemory(1 << 20),
            new ReplayLimiter(services.getMainLoop(), 0),
            ticks,
            null);
    TaskMonitor monitor = handle.getMonitor();
    monitor.publish(
        new TaskMonitor.Progress(
            state, Optional.empty(), 0, 0, 0, 0, TaskMonitor.NO_CHANGE, WaitTracker.NO_WAIT));
    replacedEpochs.clear();

    monitor.enterUserCode(services.getMainLoop().nowNanos(), () -> false);
    simulator.runFor(duration);
    blockedTasks.replaceIfBlocked(handle);
    blockedTasks.replaceIfBlocked(handle);
    monitor.leaveUserCode();
    simulator.runFor(ofSeconds(2));
    return List.copyOf(replacedEpochs);
  }

  private void assignPartitions(long metadataVersion, int... partitions) {
    Map<TaskId, TaskAssignment> assignments = new TreeMap<>();
    for (int partition : partitions) {
      TaskId task = job.listTasks().get(partition);
      assignments.put(task, new TaskAssignment(task, "a", 1, 1));
    }
    view.applyAssignments(metadataVersion, job, assignments);
  }
}
