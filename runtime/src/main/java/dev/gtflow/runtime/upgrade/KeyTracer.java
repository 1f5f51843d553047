package dev.gtflow.runtime.upgrade;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TypedSources;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.IsolatedStage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Runs records through one version of a job, from empty state, and reports the keys that they get.
 * A stage runs only if its output can reach a keyed stage. A record on which job code throws gets
 * no further key.
 */
final class KeyTracer {
  /** Bound the work for one record, since a flat-map or a repeating timer has no limit. */
  private static final int MAX_RECORDS_PER_STEP = 4096;

  private static final int MAX_BYTES_PER_STEP = 1 << 20;
  private static final int MAX_CALLBACKS_PER_STAGE = 4096;

  /** An encoded record at an output of a stage. */
  record Emission(String stageName, int outputIndex, byte[] record) {}

  /**
   * A record at an input that selects a key.
   *
   * @param origin the last record on its path from which only deterministic, stateless code leads
   *     here
   */
  record Arrival(Channel channel, String keyHex, String keyText, int recordHash, Emission origin) {}

  private record Pending(Emission emission, Emission origin) {}

  private final LoadedJob job;
  private final JobGraph graph;
  private final long startMillis;
  private final Map<String, IsolatedStage> stagesByName = new HashMap<>();
  private final Map<String, Boolean> feedsKeyByStage = new HashMap<>();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final List<Emission> emissions = new ArrayList<>();
  private int remainingRecordCount;
  private int remainingBytes;

  KeyTracer(LoadedJob job, long startMillis) {
    this.job = job;
    this.startMillis = startMillis;
    graph = job.graph();
  }

  static boolean selectsKey(JobGraph graph, Channel channel) {
    Stage receiver = graph.getStage(channel.toStage());
    return receiver.key().isPresent()
        && !(receiver.kind() == StageKind.BROADCAST_JOIN && channel.inputIndex() == 1);
  }

  /** Returns whether the output of {@code stage} for a record depends on that record alone. */
  static boolean isPure(Stage stage) {
    return stage.kind() == StageKind.TRANSFORM
        || stage.kind() == StageKind.PROGRESS
        || stage.findOutputIndex(TypedSources.INVALID_LINES_OUTPUT) == 1;
  }

  /** Without {@code runsOperators}, the record passes only through {@link #isPure} stages. */
  List<Arrival> traceRecord(Emission emission, boolean runsOperators) {
    beginStep();
    pending.add(new Pending(emission, emission));
    return deliverRecords(runsOperators);
  }

  /** A source that reads a sink may have another {@code schema} in each version. */
  List<Arrival> traceSourceRecord(
      String sourceName, Schema schema, Bytes record, boolean runsOperators) {
    Stage source = graph.getStage(sourceName);
    byte[] bytes = record.toArray();
    if (source.keyRule().link().isPresent()) {
      SchemaResolver resolver = new SchemaResolver(MigrationRules.NONE);
      ValueConverter converter =
          resolver.resolveSinkRecords(sourceName, schema, source.getExternalSchema());
      if (!resolver.getViolations().isEmpty()) {
        return List.of();
      }
      bytes = converter.convertRecord(bytes, 0, bytes.length);
    }
    return traceRecord(new Emission(sourceName, 0, bytes), runsOperators);
  }

  /** Closes the windows and fires the timers that the traced records have left. */
  List<Arrival> finishStages() {
    List<Arrival> arrivals = new ArrayList<>();
    // A job defines each stage after its senders.
    for (Stage stage : graph.stages()) {
      IsolatedStage isolated = stagesByName.get(stage.name());
      if (isolated != null && stage.key().isPresent()) {
        beginStep();
        runJobCode(
            stage,
            () -> {
              int count = 0;
              while (count < MAX_CALLBACKS_PER_STAGE && isolated.tryRunCallback()) {
                count++;
              }
            });
        enqueueEmissions(Optional.empty());
        arrivals.addAll(deliverRecords(/* runsOperators= */ true));
      }
    }
    return arrivals;
  }

  /** Returns the name of the operator's class, unless its factory throws. */
  Optional<String> findOperatorClassName(Stage stage) {
    runJobCode(stage, () -> getIsolatedStage(stage));
    return Optional.ofNullable(stagesByName.get(stage.name()))
        .map(isolated -> isolated.getOperatorClass().getName());
  }

  /** Returns the origin of {@code arrival} with other text in place of its key, if it has that. */
  Optional<Emission> replaceKey(Arrival arrival, String replacement) {
    Emission origin = arrival.origin;
    boolean isText =
        graph
            .getStage(origin.stageName)
            .outputs()
            .get(origin.outputIndex)
            .element()
            .isByteSequence();
    String record = new String(origin.record, StandardCharsets.ISO_8859_1);
    String pattern = encodeText(arrival.keyText, isText);
    return arrival.keyText.isEmpty() || !record.contains(pattern)
        ? Optional.empty()
        : Optional.of(
            new Emission(
                origin.stageName,
                origin.outputIndex,
                record
                    .replace(pattern, encodeText(replacement, isText))
                    .getBytes(StandardCharsets.ISO_8859_1)));
  }

  /** Returns one character for each byte. Text inside another value has a length prefix. */
  private static String encodeText(String text, boolean isBare) {
    Encoder encoder = new Encoder();
    if (isBare) {
      Codecs.STRING.writeRecord(encoder, text);
    } else {
      Codecs.STRING.write(encoder, text);
    }
    return new String(encoder.getArray(), 0, encoder.getLength(), StandardCharsets.ISO_8859_1);
  }

  private void beginStep() {
    remainingRecordCount = MAX_RECORDS_PER_STEP;
    remainingBytes = MAX_BYTES_PER_STEP;
  }

  private List<Arrival> deliverRecords(boolean runsOperators) {
    List<Arrival> arrivals = new ArrayList<>();
    while (!pending.isEmpty()) {
      Pending next = pending.remove();
      for (Channel channel : graph.getChannelsFrom(next.emission.stageName)) {
        Stage receiver = graph.getStage(channel.toStage());
        if (channel.outputIndex() == next.emission.outputIndex
            && (!selectsKey(graph, channel) || trySelectKey(channel, next, arrivals))
            && feedsKey(receiver.name())
            && (runsOperators || isPure(receiver))) {
          runJobCode(receiver, () -> processRecord(channel, next.emission));
          enqueueEmissions(Optional.of(next.origin).filter(origin -> isPure(receiver)));
        }
      }
    }
    return arrivals;
  }

  private boolean trySelectKey(Channel channel, Pending record, List<Arrival> arrivals) {
    StageCode code = job.getCode(channel.toStage());
    Codec<Object> keyCodec = requireNonNull(code.keyCodec());
    int previousCount = arrivals.size();
    runJobCode(
        () -> {
          Object key =
              code.keySelectors().get(channel.inputIndex()).apply(decodeRecord(record.emission));
          arrivals.add(
              new Arrival(
                  channel,
                  HexFormat.of().formatHex(keyCodec.encode(key)),
                  keyCodec.getSchema().isByteSequence() && !(key instanceof byte[])
                      ? key.toString()
                      : Encodings.formatValue(keyCodec, key),
                  Arrays.hashCode(record.emission.record),
                  record.origin));
        });
    return arrivals.size() > previousCount;
  }

  private void processRecord(Channel channel, Emission emission) {
    Stage stage = graph.getStage(channel.toStage());
    StageCode code = job.getCode(stage.name());
    Object record = decodeRecord(emission);
    if ((Object) code.operatorFactory() instanceof ProgressOperator.Factory<?> progress) {
      // Samples of several tasks have no common order, so marks would make some of them late.
      progress.convertReport((Report<?>) record).ifPresent(createEmitter(stage, 0)::emit);
    } else {
      getIsolatedStage(stage)
          .processRecord(
              channel.inputIndex(), code.inputCodecs().get(channel.inputIndex()).encode(record));
    }
  }

  private IsolatedStage getIsolatedStage(Stage stage) {
    return stagesByName.computeIfAbsent(
        stage.name(),
        name ->
            new IsolatedStage(
                stage,
                job.getCode(name),
                IntStream.range(0, stage.outputs().size())
                    .mapToObj(index -> createEmitter(stage, index))
                    .toList(),
                startMillis));
  }

  private Emitter<Object> createEmitter(Stage stage, int outputIndex) {
    Codec<Object> codec = getCodec(stage.name(), outputIndex);
    return record -> {
      if (remainingRecordCount-- <= 0 || remainingBytes <= 0) {
        throw new IllegalStateException("the output for one sample exceeds the trace's limit");
      }
      byte[] encoded = codec.encode(record);
      remainingBytes -= encoded.length;
      emissions.add(new Emission(stage.name(), outputIndex, encoded));
    };
  }

  /** Without an {@code origin}, each emission is its own. */
  private void enqueueEmissions(Optional<Emission> origin) {
    emissions.forEach(emission -> pending.add(new Pending(emission, origin.orElse(emission))));
    emissions.clear();
  }

  private Object decodeRecord(Emission emission) {
    return getCodec(emission.stageName, emission.outputIndex)
        .decode(emission.record, 0, emission.record.length);
  }

  /** Normalized, as the codec of a source's records is. */
  private Codec<Object> getCodec(String stageName, int outputIndex) {
    return Codecs.normalize(job.getCode(stageName).outputCodecs().get(outputIndex));
  }

  private boolean feedsKey(String stageName) {
    Boolean feedsKey = feedsKeyByStage.get(stageName);
    if (feedsKey == null) {
      feedsKey =
          graph.getChannelsFrom(stageName).stream()
              .anyMatch(channel -> selectsKey(graph, channel) || feedsKey(channel.toStage()));
      feedsKeyByStage.put(stageName, feedsKey);
    }
    return feedsKey;
  }

  /** A stage that has thrown starts again with empty state. */
  private void runJobCode(Stage stage, Runnable action) {
    if (!runJobCode(action)) {
      stagesByName.remove(stage.name());
    }
  }

  /** Returns whether {@code action} has not thrown. */
  private boolean runJobCode(Runnable action) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    // Libraries in the job's jar find their services and resources through this loader.
    thread.setContextClassLoader(job.classLoader());
    try {
      action.run();
      return true;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Exception | Error e) {
      return false;
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }
}
