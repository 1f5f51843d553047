package dev.gtflow.api.codec;

import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The codecs of JDK value classes, each of which has a {@link Schema.Kind} of its own. */
final class ValueTypes {
  /** Bounds the digits that printing or adding a decoded number can create. */
  private static final int MAX_DECIMAL_SCALE = 1000;

  static final Codec<Float> FLOAT =
      createCodec(
          Schema.Kind.FLOAT,
          (encoder, value) -> encoder.writeInt(Float.floatToIntBits(value)),
          decoder -> Float.intBitsToFloat(decoder.readInt()));
  static final Codec<BigDecimal> DECIMAL =
      new Codecs.FunctionCodec<>(
          Schema.ofScalar(Schema.Kind.DECIMAL),
          ValueTypes::writeDecimal,
          ValueTypes::readDecimal,
          null,
          ValueTypes::checkDecimal,
          List.of());
  static final Codec<Instant> INSTANT =
      createCodec(
          Schema.Kind.INSTANT,
          (encoder, value) -> writePair(encoder, value.getEpochSecond(), value.getNano()),
          decoder -> Instant.ofEpochSecond(decoder.readLong(), decoder.readLong()));
  static final Codec<LocalDate> DATE =
      createCodec(
          Schema.Kind.DATE,
          (encoder, value) -> encoder.writeLong(value.toEpochDay()),
          decoder -> LocalDate.ofEpochDay(decoder.readLong()));
  static final Codec<Duration> DURATION =
      createCodec(
          Schema.Kind.DURATION,
          (encoder, value) -> writePair(encoder, value.toSeconds(), value.toNanosPart()),
          decoder -> Duration.ofSeconds(decoder.readLong(), decoder.readLong()));
  static final Codec<UUID> UNIQUE_ID =
      createCodec(
          Schema.Kind.UUID,
          (encoder, value) ->
              writePair(encoder, value.getMostSignificantBits(), value.getLeastSignificantBits()),
          decoder -> new UUID(decoder.readLong(), decoder.readLong()));

  static final Map<Type, Codec<?>> CODECS_BY_TYPE =
      Map.of(
          float.class, FLOAT,
          Float.class, FLOAT,
          BigDecimal.class, DECIMAL,
          Instant.class, INSTANT,
          LocalDate.class, DATE,
          Duration.class, DURATION,
          UUID.class, UNIQUE_ID);

  private ValueTypes() {}

  static Codec<?> getCodec(Schema.Kind kind) {
    return switch (kind) {
      case FLOAT -> FLOAT;
      case DECIMAL -> DECIMAL;
      case INSTANT -> INSTANT;
      case DATE -> DATE;
      case DURATION -> DURATION;
      case UUID -> UNIQUE_ID;
      default -> throw new IllegalArgumentException("kind " + kind + " has no value class");
    };
  }

  private static <T> Codec<T> createCodec(
      Schema.Kind kind, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
    return new Codecs.FunctionCodec<>(
        Schema.ofScalar(kind),
        writer,
        decoder -> {
          try {
            return reader.apply(decoder);
          } catch (DateTimeException | ArithmeticException e) {
            throw new CodecException("a value is outside the range of " + kind, e);
          }
        });
  }

  private static void writePair(Encoder encoder, long first, long second) {
    encoder.writeLong(first);
    encoder.writeLong(second);
  }

  private static void writeDecimal(Encoder encoder, BigDecimal value) {
    byte[] unscaled = value.unscaledValue().toByteArray();
    encoder.writeInt(checkScale(value.scale()));
    encoder.writeUnsigned(unscaled.length);
    encoder.writeRaw(unscaled, 0, unscaled.length);
  }

  private static BigDecimal readDecimal(Decoder decoder) {
    int scale = checkScale(decoder.readInt());
    Text unscaled = decoder.readRaw(decoder.readLength());
    if (unscaled.getLength() == 0) {
      throw new CodecException("the unscaled value of a decimal has no bytes");
    }
    return new BigDecimal(
        new BigInteger(unscaled.getArray(), unscaled.getOffset(), unscaled.getLength()), scale);
  }

  private static long checkDecimal(BigDecimal value) {
    checkScale(value.scale());
    return 2L * Encoder.MAX_NUMBER_BYTES + value.precision();
  }

  private static int checkScale(int scale) {
    if (scale > MAX_DECIMAL_SCALE || scale < -MAX_DECIMAL_SCALE) {
      throw new CodecException(
          "a decimal has scale %d; the limit is %d in either direction"
              .formatted(scale, MAX_DECIMAL_SCALE));
    }
    return scale;
  }
}
