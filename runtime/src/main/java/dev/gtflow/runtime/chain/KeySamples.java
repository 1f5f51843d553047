package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SharedColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A few checkpointed input records of keys that have state. A key selector is code, so only its
 * results can show that an upgrade has changed it.
 */
final class KeySamples {
  static final String COLUMN_NAME = "#key-samples";

  private static final int BUCKET_COUNT = 64;
  private static final int MAX_BYTES_PER_INPUT = 16 << 10;
  private static final int MAX_UNUSUAL_BYTES_PER_INPUT = 16 << 10;

  /** An epoch examines this many records, and then one in {@link #BATCHES_PER_CANDIDATE}. */
  private static final int INITIAL_CANDIDATE_COUNT = 256;

  private static final int BATCHES_PER_CANDIDATE = 16;

  /**
   * The name of an entry, whose value is the {@link #hashSchema hash} of the record's schema.
   *
   * @param isConverted whether the record may have placeholders, so that a real one should replace
   *     it
   * @param isUnusual whether it stands for a feature of its key, and not for a bucket
   */
  record Sample(
      String stageName,
      int inputIndex,
      byte[] key,
      byte[] record,
      boolean isConverted,
      boolean isUnusual) {
    private static final Codec<Sample> CODEC = Codecs.ofRecord(Sample.class);

    static Sample decodeName(Text name) {
      return CODEC.decode(name.getArray(), name.getOffset(), name.getLength());
    }

    Text encodeName() {
      byte[] bytes = CODEC.encode(this);
      return Text.wrap(bytes, 0, bytes.length);
    }

    int countBytes() {
      return key.length + record.length;
    }

    long computeFeatures() {
      return KeyFeatures.computeFeatures(Text.wrap(key, 0, key.length));
    }

    /** Returns nothing if {@code to} lacks a constant or subtype that the record has. */
    Optional<Sample> convertRecord(
        String newStageName, Schema from, Schema to, MigrationRules rules) {
      ValueConverter converter = new SchemaResolver(rules).resolveSamples(newStageName, from, to);
      try {
        byte[] converted = converter.convertRecord(record, 0, record.length);
        return Optional.of(
            new Sample(
                newStageName,
                inputIndex,
                key,
                converted,
                isConverted || !from.equals(to),
                isUnusual));
      } catch (RuntimeException e) {
        return Optional.empty();
      }
    }
  }

  /**
   * The samples of one input of a stage: at most one for each bucket of keys, and one for each of
   * the {@link KeyFeatures}, since a normalization changes only the few keys that are spelled
   * unusually.
   */
  final class Input {
    private final String stageName;
    private final int inputIndex;
    private final StageCode code;
    private final long schemaHash;
    private final Map<Integer, Sample> samplesByBucket = new HashMap<>();

    /** Each has a feature that the ones before it lack. */
    private final List<Sample> unusualSamples = new ArrayList<>();

    /** The candidates for {@link #unusualSamples} in the present batch. */
    private final List<Integer> unusualIndexes = new ArrayList<>();

    /** The features of those samples, and of the candidates since {@link #expireUnusualSample}. */
    private long knownFeatures;

    private int candidateCount;
    private int batchCount;
    private int byteCount;

    private Input(String stageName, int inputIndex, StageCode code) {
      this.stageName = stageName;
      this.inputIndex = inputIndex;
      this.code = code;
      schemaHash = hashSchema(code.inputCodecs().get(inputIndex).getSchema());
    }

    /** Must precede {@link #sampleBatch} for each key of the batch that had no state. */
    void examineNewKey(int index, Text key) {
      if (tryAddFeatures(KeyFeatures.computeFeatures(key))) {
        unusualIndexes.add(index);
      }
    }

    /** Follows the processing of one record for each of {@code keys}, and selects another key. */
    void sampleBatch(Object[] records, Object[] keys) {
      if (!unusualIndexes.isEmpty()) {
        offerUnusualRecords(records, keys);
      }
      if (candidateCount < INITIAL_CANDIDATE_COUNT) {
        if (store.getInternalColumns().isWritable()) {
          candidateCount += keys.length;
          for (int index = 0; index < keys.length; index++) {
            offerRecord(records[index], keys[index]);
          }
        }
      } else if (++batchCount % BATCHES_PER_CANDIDATE == 0) {
        int index = Math.floorMod(batchCount / BATCHES_PER_CANDIDATE, keys.length);
        offerRecord(records[index], keys[index]);
        expireUnusualSample();
      }
    }

    private boolean tryAddFeatures(long features) {
      boolean hasNewFeature = (features & ~knownFeatures) != 0;
      knownFeatures |= features;
      return hasNewFeature;
    }

    private void offerUnusualRecords(Object[] records, Object[] keys) {
      for (int index : unusualIndexes) {
        byte[] encodedKey = getKeyCodec().encode(keys[index]);
        if (store.getInternalColumns().isWritable() && store.hasState(encodedKey)) {
          Sample sample = createSample(records[index], encodedKey, /* isUnusual= */ true);
          if (sample != null && tryAddUnusualSample(sample)) {
            entries.setEntry(sample.encodeName(), schemaHash);
          }
        }
      }
      unusualIndexes.clear();
    }

    private boolean tryAddUnusualSample(Sample sample) {
      int usedBytes = unusualSamples.stream().mapToInt(Sample::countBytes).sum();
      return usedBytes + sample.countBytes() <= MAX_UNUSUAL_BYTES_PER_INPUT
          && unusualSamples.add(sample);
    }

    /** Examines the next sample in turn, and frees its features if its key has lost its state. */
    private void expireUnusualSample() {
      if (!unusualSamples.isEmpty()) {
        int index = Math.floorMod(batchCount / BATCHES_PER_CANDIDATE, unusualSamples.size());
        if (!store.hasState(unusualSamples.get(index).key)) {
          entries.setEntry(unusualSamples.remove(index).encodeName(), null);
        }
      }
      knownFeatures = 0;
      unusualSamples.forEach(sample -> knownFeatures |= sample.computeFeatures());
    }

    private boolean tryRestoreSample(Sample sample) {
      return sample.isUnusual
          ? tryAddFeatures(sample.computeFeatures()) && tryAddUnusualSample(sample)
          : tryAddSample(sample);
    }

    private void offerRecord(Object record, Object key) {
      byte[] encodedKey = getKeyCodec().encode(key);
      Sample previous = samplesByBucket.get(computeBucket(encodedKey));
      if (previous != null) {
        if (store.hasState(previous.key) && !(previous.isConverted && store.hasState(encodedKey))) {
          return;
        }
        samplesByBucket.remove(computeBucket(encodedKey));
        byteCount -= previous.countBytes();
        entries.setEntry(previous.encodeName(), null);
      }
      Sample sample =
          store.hasState(encodedKey)
              ? createSample(record, encodedKey, /* isUnusual= */ false)
              : null;
      if (sample != null && tryAddSample(sample)) {
        entries.setEntry(sample.encodeName(), schemaHash);
      }
    }

    /** Returns null if the record cannot be encoded, or the operator has modified its key. */
    private @Nullable Sample createSample(Object record, byte[] key, boolean isUnusual) {
      byte[] encoded;
      try {
        encoded = code.inputCodecs().get(inputIndex).encode(record);
      } catch (RuntimeException e) {
        return null;
      }
      return Arrays.equals(selectKey(encoded), key)
          ? new Sample(stageName, inputIndex, key, encoded, /* isConverted= */ false, isUnusual)
          : null;
    }

    private boolean tryAddSample(Sample sample) {
      int newByteCount = byteCount + sample.countBytes();
      if (newByteCount > MAX_BYTES_PER_INPUT
          || samplesByBucket.putIfAbsent(computeBucket(sample.key), sample) != null) {
        return false;
      }
      byteCount = newByteCount;
      return true;
    }

    /** Returns null if the job's code rejects the record, which gives it no other key. */
    private byte @Nullable [] selectKey(byte[] record) {
      try {
        Object decoded = code.inputCodecs().get(inputIndex).decode(record, 0, record.length);
        return getKeyCodec().encode(code.keySelectors().get(inputIndex).apply(decoded));
      } catch (Exception | AssertionError e) {
        return null;
      }
    }

    private Codec<Object> getKeyCodec() {
      return requireNonNull(code.keyCodec());
    }

    private String describeChange(byte[] oldKey, byte[] newKey) {
      return "stage \"%s\" has state for key \"%s\", whose records now get the key \"%s\""
          .formatted(
              stageName,
              getKeyCodec().decode(oldKey, 0, oldKey.length),
              getKeyCodec().decode(newKey, 0, newKey.length));
    }
  }

  private record InputId(String stageName, int inputIndex) {}

  private final KeyedStore store;
  private final SharedColumn entries;
  private final Map<InputId, Input> inputs = new HashMap<>();

  KeySamples(KeyedStore store) {
    this.store = store;
    entries = store.getInternalColumns().createSharedEntries(COLUMN_NAME);
  }

  static long hashSchema(Schema schema) {
    return schema.describeStructure().hashCode();
  }

  Input getInput(String stageName, int inputIndex, StageCode code) {
    return inputs.computeIfAbsent(
        new InputId(stageName, inputIndex), id -> new Input(stageName, inputIndex, code));
  }

  /** Converts the imported samples of each input whose schema was another in {@code oldGraph}. */
  void convertSamples(JobGraph oldGraph) {
    for (Map.Entry<Text, Long> entry : entries.copyEntries().entrySet()) {
      Sample sample = Sample.decodeName(entry.getKey());
      Input input = inputs.get(new InputId(sample.stageName, sample.inputIndex));
      if (input != null && entry.getValue() != input.schemaHash) {
        Schema to = input.code.inputCodecs().get(sample.inputIndex).getSchema();
        entries.discardEntry(entry.getKey());
        oldGraph
            .findStage(sample.stageName)
            .filter(stage -> sample.inputIndex < stage.inputs().size())
            .map(stage -> SharedEntryMigration.getInputSchema(stage, sample.inputIndex))
            .filter(from -> hashSchema(from) == entry.getValue())
            .flatMap(from -> sample.convertRecord(sample.stageName, from, to, MigrationRules.NONE))
            .ifPresent(converted -> entries.setEntry(converted.encodeName(), input.schemaHash));
      }
    }
  }

  /** Keeps the restored samples that still apply, and describes one whose key has changed. */
  Optional<String> loadSamples() {
    String change = null;
    for (Map.Entry<Text, Long> entry : entries.copyEntries().entrySet()) {
      Sample sample = Sample.decodeName(entry.getKey());
      Input input = inputs.get(new InputId(sample.stageName, sample.inputIndex));
      if (input != null && entry.getValue() == input.schemaHash && store.hasState(sample.key)) {
        byte[] key = input.selectKey(sample.record);
        if (key != null && !Arrays.equals(key, sample.key)) {
          change =
              input.describeChange(sample.key, key)
                  + (sample.isConverted
                      ? " (with a placeholder in each added or retyped field)"
                      : "");
          // Logged, so that the next upgrade does not find it again.
          entries.setEntry(entry.getKey(), null);
        } else if (key != null && input.tryRestoreSample(sample)) {
          continue;
        }
      }
      entries.discardEntry(entry.getKey());
    }
    return Optional.ofNullable(change);
  }

  /** The routing hash would give the keys of one partition few buckets. */
  private static int computeBucket(byte[] key) {
    return Math.floorMod(Arrays.hashCode(key), BUCKET_COUNT);
  }
}
