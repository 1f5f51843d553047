package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The job graph under construction. A job starts with its sources and continues on their flows. */
public final class Pipeline {
  private final List<Stage> stages = new ArrayList<>();
  private final List<Channel> channels = new ArrayList<>();
  private final Map<String, StageCode> codeByStage = new LinkedHashMap<>();

  Pipeline() {}

  /** Adds a source of text lines without a key. */
  public Flow<Text, Unordered, ExactlyOnce> readLines(String name) {
    return readRecords(name, Codecs.TEXT);
  }

  /**
   * Adds a source of text lines keyed by a delimited field. A key's source order is the order in
   * which its one producer sends its lines.
   */
  public Flow<Text, KeyOrdered, ExactlyOnce> readLines(
      String name, Key<?> key, char delimiter, int keyFieldIndex) {
    return new StageBuilder(this, name, StageKind.SOURCE)
        .setKey(key)
        .setKeyRule(SourceKeyRule.ofField(delimiter, keyFieldIndex))
        .buildSource(Codecs.TEXT);
  }

  /**
   * Adds a source of JSON lines keyed by a member, for a job that needs the original text. The job
   * decodes the lines itself, with {@link RecordFormat#createDecoder}, and handles invalid ones.
   */
  public Flow<Text, KeyOrdered, ExactlyOnce> readLines(
      String name, RecordFormat<?> format, Key<?> key, String keyFieldName) {
    if (format.getSourceFormat().syntax() != SourceFormat.Syntax.JSON) {
      throw new IllegalArgumentException(
          "the rows of CSV source \"" + name + "\" depend on their header; use readRecords");
    }
    return addKeyedLineSource(name, format, key, keyFieldName);
  }

  /**
   * Adds a source of JSON lines or CSV rows without a key, and the stage {@code NAME-decode}.
   * Invalid lines go to the sink {@code NAME-dead-letters}.
   */
  public <T extends Record> Flow<T, Unordered, ExactlyOnce> readRecords(
      String name, RecordFormat<T> format) {
    Flow<Text, Unordered, ExactlyOnce> lines =
        new StageBuilder(this, name, StageKind.SOURCE)
            .setKeyRule(
                new SourceKeyRule(
                    SourceKeyRule.Kind.NONE, 0, 0, Optional.of(format.getSourceFormat())))
            .buildSource(Codecs.TEXT);
    return DecodeStage.decodeLines(name, lines, format);
  }

  /**
   * Like {@link #readRecords(String, RecordFormat)}, keyed by a member or column. A key's source
   * order is the order in which its one producer sends its lines.
   */
  public <K, T extends Record> KeyedFlow<K, T, KeyOrdered, ExactlyOnce> readRecords(
      String name, RecordFormat<T> format, Key<K> key, String keyFieldName) {
    return DecodeStage.decodeLines(
            name, addKeyedLineSource(name, format, key, keyFieldName), format)
        .keyBy(key, format.createKeySelector(keyFieldName, key.codec()));
  }

  /**
   * Adds a source of JSON lines or CSV rows that is complete by event time. The String field {@code
   * producerFieldName} names each line's producer, and is the source's key. A JSON line with that
   * member and {@code completeBefore} is a mark. Late records go to the sink {@code NAME-late}, and
   * invalid lines to {@code NAME-dead-letters}.
   */
  public <T extends Record> EventFlow<T, Unordered> readEvents(
      String name, RecordFormat<T> format, String producerFieldName, Completeness<T> completeness) {
    Key<String> key = createProducerKey(name);
    SourceKeyRule rule =
        new SourceKeyRule(
            SourceKeyRule.Kind.DECODED_FIELD,
            0,
            format.getKeyFieldIndex(producerFieldName, key.codec()),
            Optional.of(format.getSourceFormat().withMarks()));
    Flow<Text, KeyOrdered, ExactlyOnce> lines =
        new StageBuilder(this, name, StageKind.SOURCE)
            .setKey(key)
            .setKeyRule(rule)
            .buildSource(Codecs.TEXT);
    return addProgressStage(
        name,
        DecodeStage.decodeReports(
            name, lines, format, rule, format.createKeySelector(producerFieldName, key.codec())),
        format.getCodec(),
        completeness);
  }

  /**
   * Adds a source of {@link BinaryRecord}s that is complete by event time, with marks for each
   * input partition; see {@link Completeness#ofPartitions}. Late records go to the sink {@code
   * NAME-late}, and invalid ones to {@code NAME-dead-letters}.
   */
  public <T> EventFlow<T, Unordered> readEvents(
      String name, BinaryFormat<T> format, Completeness<T> completeness) {
    Flow<BinaryRecord, KeyOrdered, ExactlyOnce> input =
        new StageBuilder(this, name, StageKind.SOURCE)
            .setKey(createProducerKey(name))
            .setKeyRule(
                new SourceKeyRule(
                    SourceKeyRule.Kind.INPUT_PARTITION, 0, completeness.getPartitionCount()))
            .buildSource(BinaryRecord.CODEC);
    return addProgressStage(
        name, BinarySources.decodeReports(name, input, format), format.getCodec(), completeness);
  }

  /**
   * Adds a source of {@link BinaryRecord}s that is keyed by their keys, and the stage {@code
   * NAME-decode}. A record goes to the sink {@code NAME-dead-letters} if it is invalid, has no key,
   * or if the encoding of the key that {@code keySelector} returns differs from its own.
   */
  public <K, T> KeyedFlow<K, T, KeyOrdered, ExactlyOnce> readRecords(
      String name, BinaryFormat<T> format, Key<K> key, Function<? super T, K> keySelector) {
    Flow<BinaryRecord, KeyOrdered, ExactlyOnce> input =
        new StageBuilder(this, name, StageKind.SOURCE)
            .setKey(key)
            .setKeyRule(new SourceKeyRule(SourceKeyRule.Kind.BINARY_KEY, 0, 0))
            .buildSource(BinaryRecord.CODEC);
    return BinarySources.decodeRecords(name, input, format, key, keySelector)
        .keyBy(key, keySelector);
  }

  /** Adds a source of encoded records without a key. */
  public <T> Flow<T, Unordered, ExactlyOnce> readRecords(String name, Codec<T> codec) {
    return new StageBuilder(this, name, StageKind.SOURCE).buildSource(codec);
  }

  /** Adds a source of encoded records whose producers supply each record's key. */
  public <T> Flow<T, KeyOrdered, ExactlyOnce> readRecords(String name, Codec<T> codec, Key<?> key) {
    return new StageBuilder(this, name, StageKind.SOURCE)
        .setKey(key)
        .setKeyRule(SourceKeyRule.PRODUCER_SUPPLIED)
        .buildSource(codec);
  }

  /**
   * Adds the source {@code JOB-SINK}, which reads the committed records of another job's sink once
   * each, from the oldest stored one. Fields are matched by name, so {@code codec} may omit some.
   * For an at-least-once sink, continue with {@link Flow#atLeastOnce}.
   */
  public <T> Flow<T, Unordered, ExactlyOnce> readSink(
      String jobName, String sinkName, Codec<T> codec) {
    return LinkedSources.addSource(this, new SinkLink(jobName, sinkName, false), codec);
  }

  /**
   * Like {@link #readSink(String, String, Codec)}, and keeps each key's order. The sink must be
   * ordered by {@code key}, which {@code keySelector} must return.
   */
  public <K, T> KeyedFlow<K, T, KeyOrdered, ExactlyOnce> readSink(
      String jobName,
      String sinkName,
      Codec<T> codec,
      Key<K> key,
      Function<? super T, K> keySelector) {
    return LinkedSources.addKeyedSource(
            this, new SinkLink(jobName, sinkName, false), codec, key, keySelector)
        .keyBy(key, keySelector);
  }

  /**
   * Like {@link #readSink(String, String, Codec, Key, Function)}, with the event times and marks of
   * a sink that {@link EventFlow#writeEventsTo} has added.
   */
  public <K, T> KeyedEventFlow<K, T, KeyOrdered> readSinkEvents(
      String jobName,
      String sinkName,
      Codec<T> codec,
      Key<K> key,
      Function<? super T, K> keySelector) {
    Flow<Event<T>, KeyOrdered, ExactlyOnce> events =
        LinkedSources.addKeyedSource(
            this,
            new SinkLink(jobName, sinkName, true),
            new EventCodec<>(codec),
            key,
            event -> keySelector.apply(event.value()));
    return new EventFlow<>(events, codec).keyBy(key, keySelector);
  }

  void addStage(Stage stage, StageCode code, List<Channel> inboundChannels) {
    stages.add(stage);
    codeByStage.put(stage.name(), code);
    channels.addAll(inboundChannels);
  }

  /** Replaces {@code stage} by one that also has {@code output}, and returns that. */
  Stage addOutput(Stage stage, Output<?> output) {
    Stage.OutputPort port = new Stage.OutputPort(output.name(), output.codec().getSchema());
    Stage extended =
        new Stage(
            stage.name(),
            stage.kind(),
            stage.key(),
            stage.keyRule(),
            stage.inputs(),
            appendElement(stage.outputs(), port),
            stage.states(),
            stage.windows());
    stages.set(stages.indexOf(stage), extended);
    codeByStage.computeIfPresent(
        stage.name(),
        (name, code) ->
            new StageCode(
                code.inputCodecs(),
                appendElement(code.outputCodecs(), StageBuilder.eraseCodec(output.codec())),
                code.keyCodec(),
                code.keySelectors(),
                code.operatorFactory()));
    return extended;
  }

  JobGraph buildGraph() {
    return new JobGraph(List.copyOf(stages), List.copyOf(channels));
  }

  LoadedJob buildJob(ClassLoader classLoader) {
    return new LoadedJob(buildGraph(), Collections.unmodifiableMap(codeByStage), classLoader);
  }

  private static Key<String> createProducerKey(String sourceName) {
    return Key.ofString(DeadLetterSinks.shortenName(sourceName) + "-producer");
  }

  private static <T> EventFlow<T, Unordered> addProgressStage(
      String sourceName,
      Flow<Report<T>, ?, ?> reports,
      Codec<T> codec,
      Completeness<T> completeness) {
    String prefix = DeadLetterSinks.shortenName(sourceName);
    return completeness.addStage(
        prefix + "-progress",
        reports,
        createProducerKey(sourceName),
        codec,
        late -> late.writeTo(prefix + "-late", Guarantee.unordered().exactlyOnce()));
  }

  private Flow<Text, KeyOrdered, ExactlyOnce> addKeyedLineSource(
      String name, RecordFormat<?> format, Key<?> key, String keyFieldName) {
    int fieldIndex = format.getKeyFieldIndex(keyFieldName, key.codec());
    return new StageBuilder(this, name, StageKind.SOURCE)
        .setKey(key)
        .setKeyRule(
            new SourceKeyRule(
                SourceKeyRule.Kind.DECODED_FIELD,
                0,
                fieldIndex,
                Optional.of(format.getSourceFormat())))
        .buildSource(Codecs.TEXT);
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
