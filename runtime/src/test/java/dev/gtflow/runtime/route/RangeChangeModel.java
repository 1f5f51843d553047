package dev.gtflow.runtime.route;

import dev.gtflow.runtime.route.StateExplorer.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The protocol by which hash ranges split and merge while a job runs; see journal/range-changes.md.
 *
 * <p>Senders number their records and marks. Tasks pass records on to one receiver, and close each
 * hash's window once all senders' marks have arrived. Any batch that a sender could have sent may
 * arrive at any time, which covers loss, repeats, reordering and paused senders. A task may lose
 * all that it has not checkpointed. The log's fencing is assumed, so a superseded owner has no
 * effect.
 */
final class RangeChangeModel implements StateExplorer.Model<RangeChangeModel.State> {
  /** In a sender's stream, this stands for its mark, and any other value for a record's hash. */
  static final int MARK = -1;

  private static final String CRASH = "crash ";

  /** One broken rule. */
  enum Mutation {
    NONE,
    BATCH_MAY_START_AT_HIGHEST_SUBRANGE,
    MERGE_KEEPS_HIGHEST_POSITION,
    MERGE_KEEPS_LOWEST_POSITION,
    COUNT_IS_TAKEN_FOR_SEQUENCE,
    SPLIT_DROPS_COUNTS,
    SUCCESSOR_OF_FINAL_CHECKPOINT_TAKES_INPUT,
    TIMERS_FIRE_AFTER_FINAL_CHECKPOINT,
    SWITCH_PRECEDES_DURABLE_FINAL_CHECKPOINT,
    SWITCH_IGNORES_MAP_VERSION,
    SENDER_REROUTES_FROM_ACKNOWLEDGMENT,
    POSITIONS_OF_PAUSED_SENDER_ARE_DROPPED,
    PARENT_LOSES_OWNER_AT_SWITCH,
    CHILD_RELEASES_OUTPUT_AT_ONCE,
    CHILD_WAITS_ONLY_FOR_ITS_PARENTS,
    MERGE_KEEPS_HIGHEST_MARK,
    MERGE_KEEPS_LOWEST_MARK,
    PAUSED_SENDER_HOLDS_BACK_NO_MARK,
    RECEIVER_ADDS_CHILDREN_ONE_BY_ONE
  }

  /**
   * What to explore.
   *
   * @param rangeMaps for each version, the hashes of each task
   * @param streams for each sender, its hashes and then its {@link #MARK}
   * @param countedHashes those whose first record of sender 0 was stored under a count
   */
  record Scenario(
      List<List<List<Integer>>> rangeMaps,
      List<List<Integer>> streams,
      Set<Integer> countedHashes) {}

  /** What a task has of one hash. The lists are by sender. */
  record Subrange(
      List<Integer> positions,
      List<Boolean> marks,
      int countedRecordCount,
      boolean isWindowClosed) {}

  /**
   * A record, or with the sender {@link #MARK} the result of a window or, with that hash too, a
   * task's mark.
   */
  record Output(int sender, int sequence, int hash) {
    static final Output TASK_MARK = new Output(MARK, 0, MARK);
  }

  record Checkpoint(Map<Integer, Subrange> subranges, boolean isFinal, List<Output> outputs) {
    Checkpoint withFinal(boolean newIsFinal) {
      return new Checkpoint(subranges, newIsFinal, outputs);
    }
  }

  /** A task. Its senders learn {@code inherited} when they reroute. */
  record Task(
      int version,
      Map<Integer, Subrange> inherited,
      Checkpoint durable,
      Checkpoint current,
      int acknowledgedCount) {
    Task withCurrent(Checkpoint checkpoint) {
      return new Task(version, inherited, durable, checkpoint, acknowledgedCount);
    }

    boolean isOutputAcknowledged() {
      return acknowledgedCount == durable.outputs().size();
    }

    String getName() {
      return "task " + new TreeSet<>(inherited.keySet()) + " of version " + version;
    }
  }

  /** {@code senders} and {@code markedSenders} are indexes of tasks. */
  record Receiver(
      Set<Output> outputs, Set<Integer> senders, Set<Integer> markedSenders, boolean isComplete) {}

  /** {@code senderVersions} has the range map by which each sender routes. */
  record State(
      List<Task> tasks,
      List<Integer> senderVersions,
      Receiver receiver,
      Optional<String> violation) {
    int getVersion() {
      return tasks.get(tasks.size() - 1).version();
    }

    State withTask(int index, Task task) {
      return new State(replaceElement(tasks, index, task), senderVersions, receiver, violation);
    }

    State withViolation(String description) {
      return new State(tasks, senderVersions, receiver, Optional.of(description));
    }
  }

  private final Scenario scenario;
  private final Mutation mutation;
  private final int senderCount;

  RangeChangeModel(Scenario scenario, Mutation mutation) {
    this.scenario = scenario;
    this.mutation = mutation;
    senderCount = scenario.streams().size();
  }

  @Override
  public State getInitialState() {
    List<Task> tasks = new ArrayList<>();
    Set<Output> storedOutputs = new HashSet<>();
    for (List<Integer> hashes : scenario.rangeMaps().get(0)) {
      Map<Integer, Subrange> subranges = new HashMap<>();
      for (int hash : hashes) {
        int count = scenario.countedHashes().contains(hash) ? 1 : 0;
        List<Integer> positions = Collections.nCopies(senderCount, 0);
        if (count > 0) {
          storedOutputs.add(new Output(0, scenario.streams().get(0).indexOf(hash), hash));
        }
        if (mutation == Mutation.COUNT_IS_TAKEN_FOR_SEQUENCE) {
          positions = replaceElement(positions, 0, count);
          count = 0;
        }
        subranges.put(
            hash, new Subrange(positions, Collections.nCopies(senderCount, false), count, false));
      }
      tasks.add(createTask(0, subranges));
    }
    return new State(
        tasks,
        Collections.nCopies(senderCount, 0),
        new Receiver(storedOutputs, findTasks(tasks, 0), Set.of(), false),
        Optional.empty());
  }

  @Override
  public List<Step<State>> listSteps(State state) {
    List<Step<State>> steps = new ArrayList<>();
    for (int index = 0; index < state.tasks().size(); index++) {
      addInputSteps(state, index, steps);
      addTimerSteps(state, index, steps);
      addCheckpointSteps(state, index, steps);
      addOutputStep(state, index, steps);
    }
    addSwitchSteps(state, steps);
    for (int sender = 0; sender < senderCount; sender++) {
      if (state.senderVersions().get(sender) < state.getVersion()) {
        List<Integer> versions = replaceElement(state.senderVersions(), sender, state.getVersion());
        steps.add(
            new Step<>(
                "sender " + sender + " reroutes",
                new State(state.tasks(), versions, state.receiver(), state.violation())));
      }
    }
    return steps;
  }

  /** All steps but crashes make progress, so a state without one must have delivered everything. */
  @Override
  public Optional<String> findViolation(State state, List<Step<State>> steps) {
    if (state.violation().isPresent()) {
      return state.violation();
    }
    for (Task task : state.tasks()) {
      if (task.current().subranges().values().stream()
          .anyMatch(subrange -> subrange.isWindowClosed() && subrange.marks().contains(false))) {
        return Optional.of("a window is closed without the mark of every sender");
      }
    }
    long recordCount =
        scenario.streams().stream().flatMap(List::stream).filter(hash -> hash != MARK).count();
    long windowCount = scenario.rangeMaps().get(0).stream().mapToLong(List::size).sum();
    boolean isFinished =
        state.receiver().isComplete()
            && state.receiver().outputs().size() == recordCount + windowCount;
    return isFinished || steps.stream().anyMatch(step -> !step.name().startsWith(CRASH))
        ? Optional.empty()
        : Optional.of("output is lost");
  }

  /**
   * Each batch has one element, and starts after the previous one that its sender has for the task.
   */
  private void addInputSteps(State state, int index, List<Step<State>> steps) {
    Task task = state.tasks().get(index);
    for (int sender = 0; sender < senderCount && !task.current().isFinal(); sender++) {
      IntSummaryStatistics positions = summarizePositions(task.current().subranges(), sender);
      int maxStart =
          mutation == Mutation.BATCH_MAY_START_AT_HIGHEST_SUBRANGE
              ? positions.getMax()
              : positions.getMin();
      int start = summarizePositions(task.inherited(), sender).getMin();
      for (int sequence = start;
          sequence < scenario.streams().get(sender).size()
              && task.version() <= state.senderVersions().get(sender);
          sequence++) {
        if (isSentTo(task, sender, sequence)) {
          if (start <= maxStart && sequence >= positions.getMin()) {
            steps.add(
                new Step<>(
                    task.getName() + " takes " + sequence + " of sender " + sender,
                    applyInput(state, index, sender, sequence)));
          }
          start = sequence + 1;
        }
      }
    }
  }

  private boolean isSentTo(Task task, int sender, int sequence) {
    List<Integer> stream = scenario.streams().get(sender);
    int hash = stream.get(sequence);
    Subrange stored = task.inherited().get(hash);
    if (stored == null) {
      return hash == MARK;
    }
    boolean isCounted =
        sender == 0
            && Collections.frequency(stream.subList(0, sequence), hash)
                < stored.countedRecordCount();
    // Every acknowledgment may have been lost.
    return !isCounted
        && (sequence >= stored.positions().get(sender)
            || mutation == Mutation.SENDER_REROUTES_FROM_ACKNOWLEDGMENT);
  }

  private State applyInput(State state, int index, int sender, int sequence) {
    Task task = state.tasks().get(index);
    int hash = scenario.streams().get(sender).get(sequence);
    if (state.tasks().stream()
        .anyMatch(any -> any.durable().outputs().contains(new Output(sender, sequence, hash)))) {
      return state.withViolation("output is repeated");
    }
    if (hash != MARK && task.current().subranges().get(hash).isWindowClosed()) {
      return state.withViolation("a punctual record is late");
    }
    Map<Integer, Subrange> subranges = new HashMap<>(task.current().subranges());
    subranges.replaceAll(
        (unused, subrange) ->
            new Subrange(
                replaceElement(
                    subrange.positions(),
                    sender,
                    Math.max(subrange.positions().get(sender), sequence + 1)),
                hash == MARK ? replaceElement(subrange.marks(), sender, true) : subrange.marks(),
                subrange.countedRecordCount(),
                subrange.isWindowClosed()));
    List<Output> outputs = task.current().outputs();
    return state.withTask(
        index,
        task.withCurrent(
            new Checkpoint(
                subranges,
                false,
                hash == MARK
                    ? outputs
                    : appendElement(outputs, new Output(sender, sequence, hash)))));
  }

  private void addTimerSteps(State state, int index, List<Step<State>> steps) {
    Task task = state.tasks().get(index);
    Checkpoint current = task.current();
    if (current.isFinal() && mutation != Mutation.TIMERS_FIRE_AFTER_FINAL_CHECKPOINT) {
      return;
    }
    current
        .subranges()
        .forEach(
            (hash, subrange) -> {
              if (!subrange.isWindowClosed() && hasAllMarks(state, task, subrange)) {
                Map<Integer, Subrange> subranges = new HashMap<>(current.subranges());
                subranges.put(
                    hash,
                    new Subrange(
                        subrange.positions(),
                        subrange.marks(),
                        subrange.countedRecordCount(),
                        true));
                Checkpoint next =
                    new Checkpoint(
                        subranges,
                        current.isFinal(),
                        appendElement(current.outputs(), new Output(MARK, 0, hash)));
                steps.add(
                    new Step<>(
                        task.getName() + " closes window " + hash,
                        state.withTask(index, task.withCurrent(next))));
              }
            });
    if (current.subranges().values().stream().allMatch(Subrange::isWindowClosed)
        && !current.outputs().contains(Output.TASK_MARK)) {
      Checkpoint next =
          new Checkpoint(
              current.subranges(),
              current.isFinal(),
              appendElement(current.outputs(), Output.TASK_MARK));
      steps.add(
          new Step<>(
              task.getName() + " emits its mark", state.withTask(index, task.withCurrent(next))));
    }
  }

  private boolean hasAllMarks(State state, Task task, Subrange subrange) {
    return subrange.marks().contains(true)
        && IntStream.range(0, senderCount)
            .allMatch(
                sender ->
                    subrange.marks().get(sender)
                        || (mutation == Mutation.PAUSED_SENDER_HOLDS_BACK_NO_MARK
                            && state.senderVersions().get(sender) < task.version()));
  }

  private void addCheckpointSteps(State state, int index, List<Step<State>> steps) {
    Task task = state.tasks().get(index);
    if (!task.current().equals(task.durable())) {
      steps.add(
          new Step<>(
              task.getName() + " checkpoints",
              state.withTask(
                  index,
                  new Task(
                      task.version(),
                      task.inherited(),
                      task.current(),
                      task.current(),
                      task.acknowledgedCount()))));
    }
    Checkpoint restored =
        task.durable()
            .withFinal(
                task.durable().isFinal()
                    && mutation != Mutation.SUCCESSOR_OF_FINAL_CHECKPOINT_TAKES_INPUT);
    steps.add(
        new Step<>(CRASH + task.getName(), state.withTask(index, task.withCurrent(restored))));
    if (!task.current().isFinal() && task.version() < scenario.rangeMaps().size() - 1) {
      steps.add(
          new Step<>(
              task.getName() + " ends its input",
              state.withTask(index, task.withCurrent(task.current().withFinal(true)))));
    }
  }

  private void addSwitchSteps(State state, List<Step<State>> steps) {
    // A delayed command names an earlier version.
    int firstVersion = mutation == Mutation.SWITCH_IGNORES_MAP_VERSION ? 0 : state.getVersion();
    for (int version = firstVersion; version <= state.getVersion(); version++) {
      List<Task> parents =
          findTasks(state.tasks(), version).stream().map(state.tasks()::get).toList();
      if (parents.stream().allMatch(this::isReportedFinal)) {
        List<Task> tasks =
            new ArrayList<>(
                state.tasks().subList(0, Collections.max(findTasks(state.tasks(), version)) + 1));
        for (List<Integer> hashes : scenario.rangeMaps().get(version + 1)) {
          tasks.add(createTask(version + 1, inheritSubranges(state, parents, hashes)));
        }
        steps.add(
            new Step<>(
                "routes switch to version " + (version + 1),
                new State(tasks, state.senderVersions(), state.receiver(), state.violation())));
      }
    }
  }

  private boolean isReportedFinal(Task task) {
    return (mutation == Mutation.SWITCH_PRECEDES_DURABLE_FINAL_CHECKPOINT
            ? task.current()
            : task.durable())
        .isFinal();
  }

  private Map<Integer, Subrange> inheritSubranges(
      State state, List<Task> parents, List<Integer> hashes) {
    Map<Integer, Subrange> inherited = new HashMap<>();
    parents.forEach(parent -> inherited.putAll(parent.durable().subranges()));
    inherited.keySet().retainAll(hashes);
    Map<Integer, Subrange> subranges = new HashMap<>();
    inherited.forEach(
        (hash, own) -> {
          List<Integer> positions = new ArrayList<>();
          List<Boolean> marks = new ArrayList<>();
          for (int sender = 0; sender < senderCount; sender++) {
            int senderIndex = sender;
            boolean isPaused = state.senderVersions().get(sender) < state.getVersion();
            positions.add(
                switch (mutation) {
                  case MERGE_KEEPS_HIGHEST_POSITION ->
                      summarizePositions(inherited, sender).getMax();
                  case MERGE_KEEPS_LOWEST_POSITION ->
                      summarizePositions(inherited, sender).getMin();
                  case POSITIONS_OF_PAUSED_SENDER_ARE_DROPPED ->
                      isPaused ? 0 : own.positions().get(sender);
                  default -> own.positions().get(sender);
                });
            marks.add(
                switch (mutation) {
                  case MERGE_KEEPS_HIGHEST_MARK ->
                      inherited.values().stream().anyMatch(each -> each.marks().get(senderIndex));
                  case MERGE_KEEPS_LOWEST_MARK ->
                      inherited.values().stream().allMatch(each -> each.marks().get(senderIndex));
                  default -> own.marks().get(sender);
                });
          }
          boolean dropsCount = mutation == Mutation.SPLIT_DROPS_COUNTS && parents.size() == 1;
          subranges.put(
              hash,
              new Subrange(
                  positions,
                  marks,
                  dropsCount ? 0 : own.countedRecordCount(),
                  own.isWindowClosed()));
        });
    return subranges;
  }

  private void addOutputStep(State state, int index, List<Step<State>> steps) {
    Task task = state.tasks().get(index);
    int firstAwaitedVersion =
        switch (mutation) {
          case CHILD_RELEASES_OUTPUT_AT_ONCE -> task.version();
          case CHILD_WAITS_ONLY_FOR_ITS_PARENTS -> task.version() - 1;
          default -> 0;
        };
    if (task.isOutputAcknowledged()
        || (mutation == Mutation.PARENT_LOSES_OWNER_AT_SWITCH
            && task.version() < state.getVersion())
        || state.tasks().stream()
            .anyMatch(
                ancestor ->
                    ancestor.version() >= firstAwaitedVersion
                        && ancestor.version() < task.version()
                        && !Collections.disjoint(
                            ancestor.inherited().keySet(), task.inherited().keySet())
                        && !ancestor.isOutputAcknowledged())) {
      return;
    }
    Output output = task.durable().outputs().get(task.acknowledgedCount());
    State acknowledged =
        state.withTask(
            index,
            new Task(
                task.version(),
                task.inherited(),
                task.durable(),
                task.current(),
                task.acknowledgedCount() + 1));
    steps.add(
        new Step<>(
            task.getName() + " delivers " + output, receiveOutput(acknowledged, index, output)));
  }

  private State receiveOutput(State state, int index, Output output) {
    Receiver receiver = state.receiver();
    Set<Output> outputs = new HashSet<>(receiver.outputs());
    Set<Integer> markedSenders = new HashSet<>(receiver.markedSenders());
    if (output.equals(Output.TASK_MARK)) {
      markedSenders.add(index);
    } else if (!outputs.add(output)) {
      return state.withViolation("output is repeated");
    } else if (receiver.isComplete()
        || (output.sender() != MARK && outputs.contains(new Output(MARK, 0, output.hash())))) {
      return state.withViolation("output follows its mark");
    } else if (outputs.stream()
        .anyMatch(
            other ->
                other.sender() == output.sender()
                    && other.hash() == output.hash()
                    && other.sequence() > output.sequence())) {
      return state.withViolation("a key's records are reordered");
    }
    Set<Integer> senders = replaceSenders(state, index);
    return new State(
        state.tasks(),
        state.senderVersions(),
        new Receiver(
            outputs,
            senders,
            markedSenders,
            receiver.isComplete() || markedSenders.containsAll(senders)),
        state.violation());
  }

  /** The receiver learns of a later range map from the first output of one of its tasks. */
  private Set<Integer> replaceSenders(State state, int index) {
    List<Task> tasks = state.tasks();
    int version = tasks.get(index).version();
    Set<Integer> senders = new HashSet<>(state.receiver().senders());
    boolean isNewer =
        senders.removeIf(sender -> sender >= tasks.size() || tasks.get(sender).version() < version);
    if (mutation == Mutation.RECEIVER_ADDS_CHILDREN_ONE_BY_ONE) {
      senders.add(index);
    } else if (isNewer) {
      senders.addAll(findTasks(tasks, version));
    }
    return senders;
  }

  private static Task createTask(int version, Map<Integer, Subrange> subranges) {
    Checkpoint first = new Checkpoint(subranges, false, List.of());
    return new Task(version, subranges, first, first, 0);
  }

  private static Set<Integer> findTasks(List<Task> tasks, int version) {
    return IntStream.range(0, tasks.size())
        .filter(index -> tasks.get(index).version() == version)
        .boxed()
        .collect(Collectors.toSet());
  }

  private static IntSummaryStatistics summarizePositions(
      Map<Integer, Subrange> subranges, int sender) {
    return subranges.values().stream()
        .mapToInt(subrange -> subrange.positions().get(sender))
        .summaryStatistics();
  }

  private static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
