package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codec;
import java.time.Instant;
import java.util.function.BiFunction;

/**
 * Decodes a source's {@link BinaryRecord}s with the job's own code, such as a Protobuf or Avro
 * library. Immutable. Tasks share the functions, so they must be thread-safe and deterministic.
 */
public final class BinaryFormat<T> {
  /** Decodes one record. Any exception makes that a dead letter. */
  @FunctionalInterface
  public interface ValueDecoder<T> {
    /** {@code key} is empty if the record has none. */
    T decodeValue(byte[] key, byte[] value) throws Exception;
  }

  private final Codec<T> codec;
  private final ValueDecoder<? extends T> decoder;
  private final BiFunction<byte[], Instant, ? extends T> deletionFactory;

  private BinaryFormat(
      Codec<T> codec,
      ValueDecoder<? extends T> decoder,
      BiFunction<byte[], Instant, ? extends T> deletionFactory) {
    this.codec = codec;
    this.decoder = decoder;
    this.deletionFactory = deletionFactory;
  }

  /** {@code codec} is that of the decoded records, within the job. */
  public static <T> BinaryFormat<T> of(Codec<T> codec, ValueDecoder<? extends T> decoder) {
    return new BinaryFormat<>(
        codec,
        decoder,
        (key, time) -> {
          throw new InvalidRecordException(
              "the value is null, and the source does not declare withDeletions");
        });
  }

  /** Turns a null value into the record that {@code factory} makes of its key and timestamp. */
  public BinaryFormat<T> withDeletions(BiFunction<byte[], Instant, ? extends T> factory) {
    return new BinaryFormat<>(codec, decoder, factory);
  }

  public Codec<T> getCodec() {
    return codec;
  }

  /** Throws if {@code record} is invalid. */
  public T decodeRecord(BinaryRecord record) throws Exception {
    byte[] key = record.key().orElseGet(() -> new byte[0]);
    return record.value().isPresent()
        ? decoder.decodeValue(key, record.value().get())
        : deletionFactory.apply(key, Instant.ofEpochMilli(record.timestampMillis()));
  }
}
