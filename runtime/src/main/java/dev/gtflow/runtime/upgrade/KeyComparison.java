package dev.gtflow.runtime.upgrade;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.upgrade.KeyTracer.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the keys that two versions of a job give to sampled source records. Stages are named as
 * in the new version. See journal/upgrade-key-check.md.
 */
final class KeyComparison {
  private static final int MAX_PROBED_RECORDS_PER_CHANNEL = 3;
  private static final int MAX_CHANGED_TEXTS = 256;

  /** What the old and the new code made of one record. */
  record Pair(Arrival before, Arrival after) {}

  /** The keys of one stage for one record, or for the end of the trace. */
  private record Step(List<Arrival> before, List<Arrival> after) {
    /**
     * A filter only removes keys and a flat-map may only add them, so a change needs both: a key
     * that disappears, and one that becomes more frequent.
     */
    Optional<Pair> findChange() {
      Map<String, Long> oldCounts = countKeys(before);
      Map<String, Long> newCounts = countKeys(after);
      return before.stream()
          .filter(lost -> !newCounts.containsKey(lost.keyHex()))
          .findFirst()
          .flatMap(
              lost ->
                  after.stream()
                      .filter(
                          gained ->
                              newCounts.getOrDefault(gained.keyHex(), 0L)
                                  > oldCounts.getOrDefault(gained.keyHex(), 0L))
                      .findFirst()
                      .map(gained -> new Pair(lost, gained)));
    }

    private static Map<String, Long> countKeys(List<Arrival> arrivals) {
      return arrivals.stream()
          .collect(Collectors.groupingBy(Arrival::keyHex, Collectors.counting()));
    }
  }

  private final JobGraph oldGraph;
  private final JobGraph graph;
  private final KeyTracer oldTracer;
  private final KeyTracer newTracer;
  private final MigrationRules rules;
  private final CodeChange change;
  private final BooleanSupplier hasTime;
  private final Set<String> producerNames = new HashSet<>();
  private final Set<String> tracedSourceNames = new HashSet<>();
  private final Map<String, List<Pair>> changesByStage = new HashMap<>();

  /** By the channel of the new version, some records that have kept their key. */
  private final Map<Channel, List<Pair>> matchesByChannel = new LinkedHashMap<>();

  /** The keyed stages that got other records from a stateless stage. */
  private final Set<String> stagesWithChangedInput = new HashSet<>();

  KeyComparison(
      LoadedJob oldJob,
      LoadedJob newJob,
      MigrationRules rules,
      CodeChange change,
      long timeMillis,
      BooleanSupplier hasTime) {
    oldGraph = oldJob.graph();
    graph = newJob.graph();
    oldTracer = new KeyTracer(oldJob, timeMillis);
    newTracer = new KeyTracer(newJob, timeMillis);
    this.rules = rules;
    this.change = change;
    this.hasTime = hasTime;
    for (LoadedJob job : List.of(oldJob, newJob)) {
      for (StageCode code : job.codeByStage().values()) {
        if ((Object) code.operatorFactory() instanceof ProgressOperator.Factory<?> progress) {
          producerNames.addAll(progress.rule().startMillisByProducer().keySet());
        }
      }
    }
  }

  /** The sources take turns, so that each has samples in the trace if slow code ends it early. */
  void traceSamples(Map<String, List<Bytes>> samplesBySource, boolean runsOperators) {
    Map<String, List<Bytes>> samples = new TreeMap<>(samplesBySource);
    samples.keySet().removeIf(name -> graph.findStage(name).isEmpty());
    int maxCount = samples.values().stream().mapToInt(List::size).max().orElse(0);
    for (int index = 0; index < maxCount && (index == 0 || hasTime.getAsBoolean()); index++) {
      for (Map.Entry<String, List<Bytes>> source : samples.entrySet()) {
        if (index < source.getValue().size()) {
          Bytes record = source.getValue().get(index);
          tracedSourceNames.add(source.getKey());
          Schema schema = oldGraph.getStage(source.getKey()).getExternalSchema();
          runStep(
                  tracer ->
                      tracer.traceSourceRecord(source.getKey(), schema, record, runsOperators))
              .forEach(this::recordStep);
        }
      }
    }
    if (runsOperators) {
      runStep(KeyTracer::finishStages).forEach(this::recordStep);
    }
  }

  /** Returns the sampled records whose key at a stage has changed. */
  List<Pair> listChanges(String stageName) {
    return changesByStage.getOrDefault(stageName, List.of());
  }

  /**
   * Finds a key that the versions treat differently among other spellings of the sampled ones,
   * since a normalization changes only a few keys. Such invented records reach no operator of the
   * job, which may have external effects.
   */
  Optional<Pair> findChangedSpelling(String stageName) {
    return matchesByChannel.entrySet().stream()
        .filter(matches -> matches.getKey().toStage().equals(stageName))
        .flatMap(matches -> matches.getValue().stream())
        // Arrivals with one key may come from different records, whose other keys prove nothing.
        .filter(match -> probeSpelling(stageName, match, match.before.keyText()).isEmpty())
        .flatMap(
            match ->
                listSpellings(match.before.keyText()).stream()
                    .takeWhile(spelling -> hasTime.getAsBoolean())
                    .flatMap(spelling -> probeSpelling(stageName, match, spelling).stream()))
        .findFirst();
  }

  /**
   * Returns {@code stage}, and the keyed stages before it whose key it only continues. Such a stage
   * may have no state itself, and a change of its keys still changes those of {@code stage}.
   */
  Stream<Stage> streamKeyOrigins(Stage stage) {
    return Stream.concat(
        Stream.of(stage),
        graph.getChannelsInto(stage.name()).stream()
            .filter(graph::keepsSourceOrder)
            .map(channel -> graph.listOrderPath(channel).get(0))
            .filter(origin -> origin.kind() != StageKind.SOURCE)
            .flatMap(this::streamKeyOrigins));
  }

  /** Returns a channel into {@code stage} whose keys the samples leave undecided. */
  Optional<Channel> findUndecidedChannel(Stage stage) {
    List<Channel> channels =
        graph.getChannelsInto(stage.name()).stream()
            .filter(channel -> KeyTracer.selectsKey(graph, channel))
            .toList();
    boolean isReached = channels.stream().anyMatch(matchesByChannel::containsKey);
    return channels.stream()
        .filter(channel -> !matchesByChannel.containsKey(channel) && !isCheckedAtRuntime(channel))
        .filter(
            channel -> {
              Set<Stage> senders = collectSenders(graph, channel.fromStage());
              List<String> sourceNames = listSourceNames(senders);
              // A source without samples has had no records, if another input explains the state.
              boolean isUnused = sourceNames.stream().noneMatch(tracedSourceNames::contains);
              return !(isUnused && isReached)
                  && !(tracedSourceNames.containsAll(sourceNames) && hasSameCode(stage, senders));
            })
        .findFirst();
  }

  /** The runtime refuses a record whose key differs from that of the keyed stage before it. */
  private boolean isCheckedAtRuntime(Channel channel) {
    return graph.keepsSourceOrder(channel)
        && !graph.getStage(channel.toStage()).kind().commitsArrivalOrder()
        && graph.listOrderPath(channel).get(0).kind() != StageKind.SOURCE;
  }

  /**
   * A join may emit nothing for any sample. The keys behind it are then taken as unchanged if it
   * gets the same records, and only code that the samples have passed, or that is not on the path,
   * differs. A parameter that is a number, or a list of event-time producers, is assumed to be no
   * part of a key.
   */
  private boolean hasSameCode(Stage receiver, Set<Stage> senders) {
    if (!change.changesOnlyNumbersOr(producerNames)
        || senders.stream().anyMatch(sender -> stagesWithChangedInput.contains(sender.name()))) {
      return false;
    }
    Set<String> irrelevantNames = new HashSet<>();
    Set<String> relevantNames = new HashSet<>();
    for (Stage stage : graph.stages()) {
      if (stage.kind().isProcess()) {
        boolean isRelevant = senders.contains(stage) && !hasTracedOutput(stage, receiver, senders);
        newTracer
            .findOperatorClassName(stage)
            .ifPresent((isRelevant ? relevantNames : irrelevantNames)::add);
      }
    }
    irrelevantNames.removeAll(relevantNames);
    return change.isConfinedTo().test(irrelevantNames);
  }

  /** Returns whether {@code stage} is stateless, and its records on the path have been compared. */
  private boolean hasTracedOutput(Stage stage, Stage receiver, Set<Stage> senders) {
    return !followsState(graph, stage.name())
        && graph.getChannelsFrom(stage.name()).stream()
            .filter(
                channel ->
                    channel.toStage().equals(receiver.name())
                        || senders.contains(graph.getStage(channel.toStage())))
            .allMatch(matchesByChannel::containsKey);
  }

  private Map<String, Step> runStep(Function<KeyTracer, List<Arrival>> action) {
    return groupByStage(action.apply(oldTracer), action.apply(newTracer));
  }

  private Map<String, Step> groupByStage(List<Arrival> before, List<Arrival> after) {
    Map<String, Step> steps = new TreeMap<>();
    Function<String, Step> getStep =
        name -> steps.computeIfAbsent(name, key -> new Step(new ArrayList<>(), new ArrayList<>()));
    before.forEach(
        arrival ->
            getStep.apply(rules.mapStageName(arrival.channel().toStage())).before.add(arrival));
    after.forEach(arrival -> getStep.apply(arrival.channel().toStage()).after.add(arrival));
    return steps;
  }

  private void recordStep(String stageName, Step step) {
    step.findChange()
        .ifPresent(
            pair -> changesByStage.computeIfAbsent(stageName, name -> new ArrayList<>()).add(pair));
    if (!listRecordHashes(oldGraph, step.before).equals(listRecordHashes(graph, step.after))) {
      stagesWithChangedInput.add(stageName);
    }
    Map<String, List<Arrival>> oldArrivalsByKey =
        step.before.stream().collect(Collectors.groupingBy(Arrival::keyHex));
    for (Arrival after : step.after) {
      List<Arrival> candidates = oldArrivalsByKey.getOrDefault(after.keyHex(), List.of());
      // Several senders may have the key, and an upgrade may have renamed one.
      Arrival before =
          candidates.stream()
              .filter(each -> each.channel().fromStage().equals(after.channel().fromStage()))
              .findFirst()
              .or(() -> candidates.stream().findFirst())
              .orElse(null);
      if (before != null) {
        List<Pair> matches =
            matchesByChannel.computeIfAbsent(after.channel(), channel -> new ArrayList<>());
        if (matches.size() < MAX_PROBED_RECORDS_PER_CHANNEL) {
          matches.add(new Pair(before, after));
        }
      }
    }
  }

  private Optional<Pair> probeSpelling(String stageName, Pair match, String spelling) {
    return oldTracer
        .replaceKey(match.before, spelling)
        .flatMap(
            before ->
                newTracer
                    .replaceKey(match.after, spelling)
                    .map(
                        after ->
                            groupByStage(
                                oldTracer.traceRecord(before, /* runsOperators= */ false),
                                newTracer.traceRecord(after, /* runsOperators= */ false))))
        .map(steps -> steps.get(stageName))
        .flatMap(Step::findChange);
  }

  private List<String> listSpellings(String key) {
    Stream<String> variants =
        Stream.of(
            key.toUpperCase(Locale.ROOT),
            key.toLowerCase(Locale.ROOT),
            key + "Aa",
            " " + key,
            key + " ",
            "0" + key,
            key + "0".repeat(100),
            key + "\u00e9",
            key + "e\u0301");
    Stream<String> punctuated =
        " -_.:/+@#'".chars().mapToObj(character -> key + (char) character + key);
    return Stream.of(change.streamChangedTexts().limit(MAX_CHANGED_TEXTS), variants, punctuated)
        .flatMap(Function.identity())
        .toList();
  }

  private static List<Integer> listRecordHashes(JobGraph graph, List<Arrival> arrivals) {
    return arrivals.stream()
        .filter(arrival -> !followsState(graph, arrival.channel().fromStage()))
        .map(Arrival::recordHash)
        .toList();
  }

  private static boolean followsState(JobGraph graph, String stageName) {
    return collectSenders(graph, stageName).stream()
        .anyMatch(
            stage ->
                stage.key().isPresent()
                    && stage.kind() != StageKind.SOURCE
                    && !KeyTracer.isPure(stage));
  }

  private static List<String> listSourceNames(Set<Stage> stages) {
    return stages.stream()
        .filter(stage -> stage.kind() == StageKind.SOURCE)
        .map(Stage::name)
        .toList();
  }

  /** Returns a stage, and every stage whose output can reach it. */
  private static Set<Stage> collectSenders(JobGraph graph, String stageName) {
    Set<String> names = new HashSet<>(Set.of(stageName));
    // A job defines the channels into a stage after those into its senders.
    for (int index = graph.channels().size() - 1; index >= 0; index--) {
      Channel channel = graph.channels().get(index);
      if (names.contains(channel.toStage())) {
        names.add(channel.fromStage());
      }
    }
    return graph.stages().stream()
        .filter(stage -> names.contains(stage.name()))
        .collect(Collectors.toSet());
  }
}
