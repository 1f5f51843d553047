package dev.gtflow.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.host.MemoryClusterView;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A parent sees the switch of its split while its last checkpoint cannot start yet. */
class TaskClosureTest {
  private final Simulator simulator = new Simulator(0);
  private final List<Milestone> milestones = new ArrayList<>();
  private final DelayedParticipant participant = new DelayedParticipant();
  private final Task task;

  private static final class DelayedParticipant implements CheckpointParticipant {
    boolean hasChanges = true;

    @Override
    public boolean hasChanges() {
      return hasChanges;
    }

    @Override
    public boolean prepareSection() {
      return false;
    }

    @Override
    public CheckpointSection writeSection() {
      hasChanges = false;
      return new CheckpointSection(Bytes.EMPTY);
    }

    @Override
    public void restoreSection(Bytes section) {}

    @Override
    public void beginSnapshot() {}

    @Override
    public boolean isSnapshotComplete() {
      return true;
    }
  }

  TaskClosureTest() {
    Job code =
        (pipeline, parameters) ->
            pipeline.readLines("in").writeTo("out", Guarantee.unordered().exactlyOnce());
    ExecutionPlan plan =
        Planner.createPlan(Jobs.build(code, Map.of()).graph(), PlanOptions.of(1, true));
    TaskGroup group = new TaskGroup(plan.chains().get(0).groupId(), TaskGroup.Kind.CHAIN, 1);
    Bytes definition = WireFormat.of(JobDefinition.class).encode(JobDefinition.of(plan));
    JobInfo job = new JobInfo(1, "job", 1, JobState.RUNNING, List.of(group), definition);
    NodeServices services = createServices(job);
    TaskSpec spec =
        TaskSpec.create(new TaskId(1, group.id(), 0), 1, job, group, TaskSettings.DEFAULT);
    task =
        new Task(spec, TaskPhase.of(job), services, createHost(services), new StateMemory(1 << 20));
    runAction(
        () ->
            task.start(
                context -> context.addParticipant("delayed", participant), Optional.empty()));
    runAction(
        () ->
            task.setLayouts(
                job.withContent(job.state(), List.of(switchToChildren(group)), definition)));
    assertThat(milestones).isEmpty();
  }

  @Test
  void becomesFinalIfItIsSuspendedFirst() {
    runAction(() -> task.suspend("a sender has lost its log"));

    assertThat(milestones).contains(Milestone.FINAL);
  }

  @Test
  void becomesFinalIfASingleSectionStoresItsOnlyChange() {
    runAction(() -> task.tryCommitSection("delayed", participant::writeSection));

    assertThat(milestones).contains(Milestone.FINAL);
  }

  private void runAction(Runnable action) {
    task.getLoop().execute(action);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private static TaskGroup switchToChildren(TaskGroup group) {
    RangeMap.Entry parent = group.getLayout().map().entries().get(0);
    RangeLayout layout =
        group
            .getLayout()
            .applyStep(
                RangeStep.Begin.createSplit(parent, parent.range().end() / 2), partition -> 1)
            .applyStep(new RangeStep.Switch(parent.partition()), partition -> 1);
    return new TaskGroup(group.id(), group.kind(), 2, Optional.of(layout));
  }

  private NodeServices createServices(JobInfo job) {
    SimulatedProcess process = simulator.startNode(new Peer("node", 1), simulator.createDisk());
    MemoryClusterView view = new MemoryClusterView("node", job, Map.of());
    return new NodeServices(
        process,
        new Messenger(process),
        view,
        view,
        new MemoryLogStore().createService(process.getMainLoop()),
        new Metrics(),
        process::getWallClockMillis);
  }

  /** Opens logs, records milestones, and ignores all other calls. */
  private HostPort createHost(NodeServices services) {
    return (HostPort)
        Proxy.newProxyInstance(
            HostPort.class.getClassLoader(),
            new Class<?>[] {HostPort.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "openLog" -> services.logService().open((LogId) arguments[0], 1, () -> {});
                  case "readCopiedPage" -> CompletableFuture.completedFuture(Optional.empty());
                  case "reportMilestone" -> milestones.add((Milestone) arguments[0]);
                  case "getTickIntervalNanos" -> 0L;
                  default -> null;
                });
  }
}
