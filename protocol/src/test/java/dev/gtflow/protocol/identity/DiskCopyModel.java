package dev.gtflow.protocol.identity;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * One server's disk and a copy of it are started, written and copied over each other in any order.
 * A start consults no witness, as after the start-up timeout, and both processes may run at once.
 * Bit sets of event numbers record what each disk really holds and each witness has really seen.
 */
record DiskCopyModel(int serverCount, int maxEventCount, Rule rule)
    implements StateExplorer.Model<DiskCopyModel.State> {
  private static final Incarnations INCARNATIONS = new Incarnations(1, 1);

  /** How a witness decides whether to accept a process. */
  enum Rule {
    /** {@link DiskClaim}. */
    START_HISTORY,
    WRITE_COUNT_ONLY,
    /** The higher token wins, if its disk has enough writes. */
    HIGHEST_TOKEN
  }

  /** {@code events} has a bit for each start and write that led to this content. */
  record Disk(DiskClaim claim, int writeCount, int events, boolean isRunning) {}

  record Witness(Observation observation, int events) {}

  record State(List<Disk> disks, List<Witness> witnesses, int eventCount) {}

  @Override
  public State createInitialState() {
    Disk disk = new Disk(DiskClaim.NONE.withIncarnations(INCARNATIONS), 0, 0, false);
    Witness witness = new Witness(new Observation(INCARNATIONS, 0, WriteCounts.ZERO), 0);
    return new State(List.of(disk, disk), Collections.nCopies(serverCount - 1, witness), 0);
  }

  @Override
  public void listSuccessors(State state, BiConsumer<String, State> successors) {
    for (int index = 0; index < 2; index++) {
      Disk disk = state.disks().get(index);
      int events = disk.events() | (1 << state.eventCount());
      if (state.eventCount() < maxEventCount) {
        DiskClaim claim = disk.claim().withStart(getCounts(disk), state.eventCount());
        successors.accept(
            "start disk " + index,
            replaceDisk(state, index, new Disk(claim, disk.writeCount(), events, true), 1));
      }
      if (state.eventCount() < maxEventCount && disk.isRunning()) {
        successors.accept(
            "write to disk " + index,
            replaceDisk(
                state, index, new Disk(disk.claim(), disk.writeCount() + 1, events, true), 1));
      }
      Disk copy = new Disk(disk.claim(), disk.writeCount(), disk.events(), false);
      successors.accept("copy disk " + index, replaceDisk(state, 1 - index, copy, 0));
      for (int witnessIndex = 0; witnessIndex < serverCount - 1; witnessIndex++) {
        if (disk.isRunning() && isAccepted(disk, state.witnesses().get(witnessIndex))) {
          successors.accept(
              "a witness observes disk " + index, observeDisk(state, disk, witnessIndex));
        }
      }
    }
  }

  /** A witness must accept exactly the processes whose disks have all that it has seen. */
  @Override
  public Optional<String> findViolation(State state) {
    for (Disk disk : state.disks()) {
      for (Witness witness : state.witnesses()) {
        boolean isComplete = (witness.events() & ~disk.events()) == 0;
        if (disk.isRunning() && isAccepted(disk, witness) != isComplete) {
          return Optional.of(isComplete ? "an intact disk is refused" : "an old disk is accepted");
        }
      }
    }
    return Optional.empty();
  }

  private boolean isAccepted(Disk disk, Witness witness) {
    Observation seen = witness.observation();
    boolean hasWrites = disk.writeCount() >= seen.counts().raft();
    return switch (rule) {
      case START_HISTORY -> disk.claim().findVoterLoss(seen).isEmpty();
      case WRITE_COUNT_ONLY -> hasWrites;
      case HIGHEST_TOKEN -> hasWrites && disk.claim().getStartToken() >= seen.startToken();
    };
  }

  private static State observeDisk(State state, Disk disk, int witnessIndex) {
    Observation seen = new Observation(INCARNATIONS, disk.claim().getStartToken(), getCounts(disk));
    List<Witness> witnesses =
        StateExplorer.replaceElement(
            state.witnesses(), witnessIndex, new Witness(seen, disk.events()));
    // Witnesses are interchangeable.
    witnesses.sort(Comparator.comparingInt(Witness::events));
    return new State(state.disks(), witnesses, state.eventCount());
  }

  private static State replaceDisk(State state, int index, Disk disk, int addedEventCount) {
    return new State(
        StateExplorer.replaceElement(state.disks(), index, disk),
        state.witnesses(),
        state.eventCount() + addedEventCount);
  }

  private static WriteCounts getCounts(Disk disk) {
    return new WriteCounts(0, 0, disk.writeCount());
  }
}
