package dev.gtflow.simulation.jobs;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * An upstream job with a sink of each kind, and a consumer of all of them. Each key is also an
 * event-time producer. An upgrade of either job may add a field to the record between them.
 */
public record ChainedJobs(Runnable onRecord) implements Job {
  public static final String UPSTREAM = "upstream";
  public static final String CONSUMER = "consumer";
  public static final String SOURCE = "in";

  /** Selects the upstream job instead of the consumer. */
  public static final String UPSTREAM_PARAMETER = "isUpstream";

  /**
   * Makes the lines JSON that the producers parse. Sinks behind the source then store no hashes, so
   * the consumer runs its key selector.
   */
  public static final String JSON_PARAMETER = "isJson";

  public static final String EXTENSION_PARAMETER = "isExtended";

  /** The source's own lines, which are stored without hashes. */
  public static final String LINES = "lines";

  /** Behind only stateless stages. */
  public static final String RAW = "raw";

  public static final String KEYED = "keyed";
  public static final String UNORDERED = "unordered";
  public static final String TIMED = "timed";
  public static final List<String> SINKS = List.of(LINES, RAW, KEYED, UNORDERED, TIMED);

  /**
   * The consumer counts each key's entries of these sinks, in the stage that {@link #nameCounter}
   * names.
   */
  public static final List<String> COUNTED_SINKS = List.of(LINES, RAW, KEYED);

  public static final List<String> KEYS =
      IntStream.range(0, 24).mapToObj("k%02d"::formatted).toList();
  public static final long WINDOW_MILLIS = 50;

  /** The sequence of a line that states its key's mark. */
  public static final long MARK_SEQUENCE = -1;

  public static final Codec<Result> RESULTS = Codecs.ofRecord(Result.class);

  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<String> GROUP = Key.ofString("group");
  private static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY =
      Guarantee.orderedBy(KEY).exactlyOnce();
  private static final Output<Result> OUTPUT = new Output<>("results", RESULTS);

  /** A line, and a record of the upstream job's sinks. */
  public interface Entry {
    String key();

    long sequence();

    long timeMillis();
  }

  /** The first version. */
  public record PlainEntry(String key, long sequence, long timeMillis) implements Entry {
    public static PlainEntry parseLine(String line) {
      String[] fields = line.split(",", -1);
      return new PlainEntry(fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]));
    }

    Text formatLine() {
      return Text.of(key + "," + sequence + "," + timeMillis);
    }

    String formatJson() {
      return "{\"key\":\"%s\",\"sequence\":%d,\"timeMillis\":%d}"
          .formatted(key, sequence, timeMillis);
    }
  }

  /** Each field has another position than in the first version. */
  public record ExtendedEntry(Optional<String> note, String key, long sequence, long timeMillis)
      implements Entry {}

  /**
   * What the consumer writes.
   *
   * @param index an entry's sequence, or the start of a window
   * @param count the earlier entries of an ordered key, or those of the window
   */
  public record Result(String key, long index, long count) {}

  /** Returns the key of the consumer's windows. */
  public static String selectGroup(String key) {
    return key.substring(key.length() - 1);
  }

  public static String nameCounter(String sinkName) {
    return "count-" + sinkName;
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    if (parameters.getBoolean(EXTENSION_PARAMETER, false)) {
      defineJob(
          pipeline,
          parameters,
          Codecs.ofRecord(ExtendedEntry.class),
          entry ->
              new ExtendedEntry(
                  Optional.of("note"), entry.key(), entry.sequence(), entry.timeMillis()));
    } else {
      defineJob(pipeline, parameters, Codecs.ofRecord(PlainEntry.class), entry -> entry);
    }
  }

  private <T extends Entry> void defineJob(
      Pipeline pipeline,
      JobParameters parameters,
      Codec<T> codec,
      Function<PlainEntry, T> converter) {
    boolean isJson = parameters.getBoolean(JSON_PARAMETER, false);
    if (parameters.getBoolean(UPSTREAM_PARAMETER, false)) {
      defineUpstream(
          isJson ? readJson(pipeline) : pipeline.readLines(SOURCE, KEY, ',', 0), codec, converter);
    } else {
      defineConsumer(pipeline, codec);
    }
  }

  private static Flow<Text, KeyOrdered, ExactlyOnce> readJson(Pipeline pipeline) {
    return pipeline
        .readRecords(
            SOURCE, RecordFormat.ofJson(PlainEntry.class).withProducerParsing(), KEY, "key")
        .map("format", Codecs.TEXT, PlainEntry::formatLine);
  }

  private <T extends Entry> void defineUpstream(
      Flow<Text, KeyOrdered, ExactlyOnce> source,
      Codec<T> codec,
      Function<PlainEntry, T> converter) {
    source.writeTo(LINES, BY_KEY);
    Flow<T, KeyOrdered, ExactlyOnce> lines =
        source.map("parse", codec, line -> converter.apply(PlainEntry.parseLine(line.toString())));
    Flow<T, KeyOrdered, ExactlyOnce> entries =
        lines.filter("entries", entry -> entry.sequence() != MARK_SEQUENCE);
    entries.writeTo(RAW, BY_KEY);
    entries.writeTo(UNORDERED, Guarantee.unordered().exactlyOnce());
    Output<T> passed = new Output<>("passed", codec);
    entries
        .keyBy(KEY, Entry::key)
        .process(
            "pass",
            BY_KEY,
            context -> {
              Emitter<T> output = context.getEmitter(passed);
              return entry -> {
                onRecord.run();
                output.emit(entry);
              };
            },
            passed)
        .get(passed)
        .writeTo(KEYED, BY_KEY);
    lines
        .completeBy(
            "progress",
            KEY,
            Entry::key,
            entry ->
                Optional.of(Instant.ofEpochMilli(entry.timeMillis()))
                    .filter(time -> entry.sequence() == MARK_SEQUENCE),
            Completeness.of(entry -> Instant.ofEpochMilli(entry.timeMillis()), KEYS),
            late -> late.writeTo("late", BY_KEY))
        .keyBy(KEY, Entry::key)
        .sortByTime("sort")
        // Behind a channel, so that its backlog can consist of acknowledged input.
        .filter(
            "delay",
            entry -> {
              onRecord.run();
              return true;
            })
        .writeEventsTo(TIMED, KEY);
  }

  private <T extends Entry> void defineConsumer(Pipeline pipeline, Codec<T> codec) {
    pipeline
        .readSink(
            UPSTREAM, LINES, Codecs.TEXT, KEY, line -> PlainEntry.parseLine(line.toString()).key())
        .process(
            nameCounter(LINES),
            BY_KEY,
            context -> {
              OneInputOperator<Entry> counter = createCounter(context);
              return line -> {
                Entry entry = PlainEntry.parseLine(line.toString());
                if (entry.sequence() != MARK_SEQUENCE) {
                  counter.process(entry);
                }
              };
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo(LINES, BY_KEY);
    for (String sink : List.of(RAW, KEYED)) {
      pipeline
          .readSink(UPSTREAM, sink, codec, KEY, Entry::key)
          .process(nameCounter(sink), BY_KEY, this::<T>createCounter, OUTPUT)
          .get(OUTPUT)
          .writeTo(sink, BY_KEY);
    }
    pipeline
        .readSink(UPSTREAM, UNORDERED, codec)
        .map("copy", RESULTS, entry -> new Result(entry.key(), entry.sequence(), entry.sequence()))
        .writeTo(UNORDERED, Guarantee.unordered().exactlyOnce());
    pipeline
        .readSinkEvents(UPSTREAM, TIMED, codec, KEY, Entry::key)
        .keyBy(GROUP, entry -> selectGroup(entry.key()))
        .aggregateWindows(
            "windows",
            EventWindows.ofTumbling(Duration.ofMillis(WINDOW_MILLIS)),
            WindowAggregate.ofCount(
                RESULTS, (group, window, count) -> new Result(group, window.startMillis(), count)))
        .writeTo(TIMED, Guarantee.orderedBy(GROUP).exactlyOnce());
  }

  private <T extends Entry> OneInputOperator<T> createCounter(KeyedContext<String> context) {
    ValueState<Long> count = context.getValueState("count", Codecs.LONG);
    Emitter<Result> output = context.getEmitter(OUTPUT);
    return entry -> {
      onRecord.run();
      output.emit(new Result(entry.key(), entry.sequence(), count.getOrDefault(0L)));
      count.set(count.getOrDefault(0L) + 1);
    };
  }
}
