package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A simulated server that runs only Raft. Its state is a digest of the applied batches. */
final class SimulatedVoter implements StateMachine {
  final Voter voter;
  SimulatedDisk disk;
  private final Simulator simulator;
  private final RaftSettings settings;
  private final List<Voter> bootstrapVoters;
  private final RaftInvariants invariants;
  private @Nullable SimulatedProcess process;
  private @Nullable RaftStore store;
  private @Nullable RaftNode node;
  private long digest;

  SimulatedVoter(
      Simulator simulator,
      RaftSettings settings,
      Voter voter,
      List<Voter> bootstrapVoters,
      RaftInvariants invariants) {
    this.simulator = simulator;
    this.settings = settings;
    this.voter = voter;
    this.bootstrapVoters = bootstrapVoters;
    this.invariants = invariants;
    disk = simulator.createDisk();
  }

  /** Starts or resumes the process. */
  void ensureRunning() {
    if (process != null && process.isAlive()) {
      process.resume();
      return;
    }
    node = null;
    digest = 0;
    process = simulator.startNode(voter.address(), disk);
    store = new RaftStore(process);
    EventLoop loop = process.getMainLoop();
    store.load().thenAccept(position -> loop.execute(() -> startNode(position)));
  }

  private void startNode(long position) {
    invariants.verifyRestart(voter, position, getStore());
    getStore().open(voter, bootstrapVoters, written -> {});
    RaftNetwork network =
        new RaftNetwork(
            getProcess().getMainLoop(),
            new Messenger(getProcess()),
            () -> new Sender(0, voter, 0, 0, 0),
            (sender, message) -> {
              invariants.verifyMessage(sender.voter(), voter, message);
              return true;
            });
    node = new RaftNode(getProcess(), settings, getStore(), network, this);
    node.start();
  }

  /** Returns whether the process is alive, though possibly paused, and has loaded its store. */
  boolean isStarted() {
    return node != null && getProcess().isAlive();
  }

  boolean isActive() {
    return isStarted() && !getProcess().isPaused();
  }

  Optional<Leader> findLeaderRole() {
    return isStarted() ? getNode().findLeaderRole() : Optional.empty();
  }

  long getCommitIndex() {
    return getNode().getReplicatedLog().getCommitIndex();
  }

  SimulatedProcess getProcess() {
    return requireNonNull(process);
  }

  RaftStore getStore() {
    return requireNonNull(store);
  }

  RaftNode getNode() {
    return requireNonNull(node);
  }

  @Override
  public void applyBatch(long index, Bytes batch) {
    digest = digest * 1_000_003 + batch.computeChecksum();
    invariants.verifyState(index, digest);
  }

  @Override
  public Bytes encodeSnapshot() {
    return Bytes.encodeUtf8(Long.toString(digest));
  }

  @Override
  public void installSnapshot(Bytes state) {
    digest = Long.parseLong(state.decodeUtf8());
  }

  @Override
  public Bytes createFirstBatch(int term, long lastIndex) {
    return Bytes.encodeUtf8(voter.nodeId() + " leads term " + term);
  }

  @Override
  public void handleGroupChange() {}

  @Override
  public boolean mayCampaign(long lastIndex) {
    return true;
  }

  @Override
  public boolean isRunning(Voter other) {
    return true;
  }

  @Override
  public long getCandidateOrder(Voter other) {
    return 0;
  }

  @Override
  public String toString() {
    return voter.nodeId();
  }
}
