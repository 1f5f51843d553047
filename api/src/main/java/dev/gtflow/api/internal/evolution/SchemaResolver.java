package dev.gtflow.api.internal.evolution;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives converters between schemas by the names of fields and enum constants. Class names do not
 * matter. It collects what cannot be converted; a converter throws if it meets such a value.
 */
public final class SchemaResolver {
  private final MigrationRules rules;
  private final Set<String> violations = new LinkedHashSet<>();
  private final Set<String> losses = new LinkedHashSet<>();
  private final Set<String> usedRuleNames = new HashSet<>();
  private final Map<String, Set<TypeChange>> changesByRenameName = new TreeMap<>();
  private String subject = "";
  private boolean isSink;
  private boolean mayRefuseValues;

  /** Counts the conversions that can make different values equal. */
  private int mergeCount;

  /** A type that a rename applies to, before and after the upgrade. */
  private record TypeChange(Schema from, Schema to) {}

  public SchemaResolver(MigrationRules rules) {
    this.rules = rules;
  }

  public Set<String> getViolations() {
    return violations;
  }

  /** Describes the data that the converters drop. */
  public Set<String> getLosses() {
    return losses;
  }

  public Set<String> getUsedRuleNames() {
    return usedRuleNames;
  }

  /**
   * Adds a violation for each rename that matches several types of one simple name, of which one
   * still has the old member. It might change values that the user did not mean.
   */
  public void checkAmbiguousRenames() {
    changesByRenameName.forEach(
        (name, changes) -> {
          String member = name.substring(name.lastIndexOf('.') + 1);
          if (changes.size() > 1
              && changes.stream().anyMatch(change -> listMembers(change.to()).contains(member))) {
            violations.add(
                "the rename of %s matches different types: %s; give the intended class a unique name, and use that name in the option"
                    .formatted(
                        name,
                        changes.stream().map(change -> change.to().describeStructure()).toList()));
          }
        });
  }

  /** Returns the index in {@code to} of each field, constant or subtype of {@code from}, or -1. */
  public List<Integer> mapMembers(Schema from, Schema to) {
    List<String> newNames = listMembers(to);
    return listMembers(from).stream()
        .map(name -> newNames.indexOf(mapName(from, to, name, newNames)))
        .toList();
  }

  /** Returns, for each field of a row state's new enum, its old index, or -1 if it is added. */
  public int[] mapRowFields(Schema from, Schema to) {
    List<Integer> newIndexes = mapMembers(from, to);
    return IntStream.range(0, to.constants().size()).map(newIndexes::indexOf).toArray();
  }

  /** Returns whether a resolved converter throws for some values, in which it finds a collision. */
  public boolean mayRefuseValues() {
    return mayRefuseValues;
  }

  static List<String> listMembers(Schema schema) {
    return schema.kind() == Schema.Kind.ENUM
        ? schema.constants()
        : schema.fields().stream().map(Schema.Field::name).toList();
  }

  /** Describes the encoding and the names of fields and constants, without the names of classes. */
  public static String describeLayout(Schema schema) {
    return removeClassNames(schema).describeStructure();
  }

  private static Schema removeClassNames(Schema schema) {
    return new Schema(
        schema.kind(),
        isClass(schema) ? "" : schema.name(),
        schema.fields().stream()
            .map(field -> new Schema.Field(field.name(), removeClassNames(field.schema())))
            .toList(),
        schema.constants());
  }

  /**
   * Returns whether unconverted bytes keep their meaning. Subtypes are numbered in the order of
   * their names, so a renamed one must keep its position, which only the other names can prove.
   */
  public boolean keepsEncoding(Schema from, Schema to) {
    if (!describeLayout(from).equals(describeLayout(to))) {
      return false;
    }
    List<Integer> indexes = isClass(from) ? mapMembers(from, to) : List.of();
    return Collections.frequency(indexes, -1) <= 1
        && IntStream.range(0, indexes.size())
            .allMatch(index -> indexes.get(index) == index || indexes.get(index) < 0)
        && IntStream.range(0, from.fields().size())
            .allMatch(
                index ->
                    keepsEncoding(
                        from.fields().get(index).schema(), to.fields().get(index).schema()));
  }

  /**
   * Returns a converter of the record form, which throws if two keys of a map become equal. {@code
   * newSubject} names the data in messages.
   */
  public ValueConverter resolveRecordForm(String newSubject, Schema from, Schema to) {
    isSink = false;
    return resolveRoot(newSubject, from, to);
  }

  /**
   * Like {@link #resolveRecordForm}, but keeps all entries of a map. Sink records are converted
   * when they are read, so a failure would block readers after the upgrade has committed.
   */
  public ValueConverter resolveSinkRecords(String newSubject, Schema from, Schema to) {
    isSink = true;
    return resolveRoot(newSubject, from, to);
  }

  private ValueConverter resolveRoot(String newSubject, Schema from, Schema to) {
    subject = newSubject;
    if (from.equals(to) && (from.isByteSequence() || rules.renames().isEmpty())) {
      return (source, target) -> Codecs.TEXT.writeRecord(target, Codecs.TEXT.readRecord(source));
    }
    return from.isByteSequence()
        ? refuseChange("its type", from, to)
        : resolve("its type", from, to);
  }

  private ValueConverter resolve(String path, Schema from, Schema to) {
    if (from.kind() != Schema.Kind.OPTIONAL && to.kind() == Schema.Kind.OPTIONAL) {
      ValueConverter element = resolve(path, from, to.fields().get(0).schema());
      return (source, target) -> {
        target.writeBoolean(true);
        element.convertValue(source, target);
      };
    }
    if (from.equals(Codecs.INT.getSchema()) && to.equals(Codecs.LONG.getSchema())) {
      return (source, target) -> target.writeLong(source.readInt());
    }
    if (from.equals(Codecs.INT.getSchema()) && to.equals(Codecs.DOUBLE.getSchema())) {
      return (source, target) -> target.writeDouble(source.readInt());
    }
    if (from.kind() != to.kind() || (!from.name().equals(to.name()) && !isClass(from))) {
      return refuseChange(path, from, to);
    }
    return switch (from.kind()) {
      case BOOLEAN, INT, LONG -> (source, target) -> target.writeUnsigned(source.readUnsigned());
      case DOUBLE -> (source, target) -> target.writeDouble(source.readDouble());
      case STRING, BYTES -> (source, target) -> Codecs.TEXT.write(target, Codecs.TEXT.read(source));
      case FLOAT, DECIMAL, INSTANT, DATE, DURATION, UUID ->
          copyWith(Encodings.getValueCodec(from.kind()));
      case ENUM -> resolveEnum(from, to);
      case UNION -> resolveUnion(path, from, to);
      case OPTIONAL, LIST -> resolveContainer(path, from, to);
      case MAP -> resolveMap(path, from, to);
      case RECORD -> resolveRecord(from, to);
    };
  }

  private static boolean isClass(Schema schema) {
    return List.of(Schema.Kind.RECORD, Schema.Kind.ENUM, Schema.Kind.UNION).contains(schema.kind());
  }

  /** An optional's flag has the bytes of a count of 0 or 1. */
  private ValueConverter resolveContainer(String path, Schema from, Schema to) {
    int previousMergeCount = mergeCount;
    ValueConverter element =
        resolve(path, from.fields().get(0).schema(), to.fields().get(0).schema());
    boolean isSet = to.name().equals("set");
    // Merged constants are one element by intent, but a record also holds other data.
    boolean mayLoseElements =
        isSet
            && mergeCount > previousMergeCount
            && to.fields().get(0).schema().kind() != Schema.Kind.ENUM;
    if (mayLoseElements && isSink) {
      losses.add("set elements that become equal in %s of %s".formatted(path, subject));
    }
    boolean checksElements = mayLoseElements && !isSink;
    mayRefuseValues |= checksElements;
    String failure =
        "%s: two elements of a set in %s would be equal; keep them distinct, or first merge them in the job's code"
            .formatted(subject, path);
    return (source, target) -> {
      Set<Text> elements = new HashSet<>();
      int countPosition = target.reserveCount();
      int count = 0;
      for (long remaining = source.readUnsigned(); remaining > 0; remaining--) {
        Text converted = convertToBytes(element, source);
        if (!isSet || elements.add(converted)) {
          Codecs.TEXT.writeRecord(target, converted);
          count++;
        } else if (checksElements) {
          throw new IllegalArgumentException(failure);
        }
      }
      target.setCount(countPosition, count);
    };
  }

  private ValueConverter resolveMap(String path, Schema from, Schema to) {
    int previousMergeCount = mergeCount;
    ValueConverter key = resolve(path, from.fields().get(0).schema(), to.fields().get(0).schema());
    boolean mayMergeKeys = mergeCount > previousMergeCount;
    ValueConverter value =
        resolve(path, from.fields().get(1).schema(), to.fields().get(1).schema());
    if (mayMergeKeys && isSink) {
      losses.add(
          "map entries whose keys become equal in %s of %s: a Java reader gets only the last"
              .formatted(path, subject));
    }
    boolean checksKeys = mayMergeKeys && !isSink;
    mayRefuseValues |= checksKeys;
    String failure =
        "%s: two entries of a map in %s would have the same key; keep the keys distinct, or first merge the entries in the job's code"
            .formatted(subject, path);
    return (source, target) -> {
      Set<Text> keys = new HashSet<>();
      long count = source.readUnsigned();
      target.writeUnsigned(count);
      for (long index = 0; index < count; index++) {
        Text converted = convertToBytes(key, source);
        if (checksKeys && !keys.add(converted)) {
          throw new IllegalArgumentException(failure);
        }
        Codecs.TEXT.writeRecord(target, converted);
        value.convertValue(source, target);
      }
    };
  }

  private static Text convertToBytes(ValueConverter converter, Decoder source) {
    Encoder target = new Encoder();
    converter.convertValue(source, target);
    return Text.wrap(target.getArray(), 0, target.getLength());
  }

  private List<Integer> mapVariants(Schema from, Schema to) {
    List<Integer> ordinals = mapMembers(from, to);
    mergeCount += ordinals.size() - Set.copyOf(ordinals).size();
    return ordinals;
  }

  private static <T> ValueConverter copyWith(Codec<T> codec) {
    return (source, target) -> codec.write(target, codec.read(source));
  }

  private ValueConverter resolveUnion(String path, Schema from, Schema to) {
    List<Integer> ordinals = mapVariants(from, to);
    List<ValueConverter> writers = new ArrayList<>();
    for (Schema.Field variant : from.fields()) {
      int ordinal = ordinals.get(writers.size());
      ValueConverter content =
          ordinal >= 0
              ? resolve(path, variant.schema(), to.fields().get(ordinal).schema())
              : refuse(
                  "%s lacks the subtype %s; keep it, or upgrade with --rename %s.%2$s=SUBTYPE"
                      .formatted(to.name(), variant.name(), from.name()));
      writers.add(
          (source, target) -> {
            target.writeUnsigned(ordinal);
            content.convertValue(source, target);
          });
    }
    return (source, target) ->
        writers.get((int) source.readUnsigned()).convertValue(source, target);
  }

  private ValueConverter resolveEnum(Schema from, Schema to) {
    List<ValueConverter> writers = new ArrayList<>();
    List<Integer> ordinals = mapVariants(from, to);
    for (String constant : from.constants()) {
      int ordinal = ordinals.get(writers.size());
      writers.add(
          ordinal >= 0
              ? (source, target) -> target.writeUnsigned(ordinal)
              : refuse(
                  "enum %s lacks the constant %s; keep it, or upgrade with --rename %s.%2$s=CONSTANT"
                      .formatted(to.name(), constant, from.name())));
    }
    return (source, target) ->
        writers.get((int) source.readUnsigned()).convertValue(source, target);
  }

  private ValueConverter resolveRecord(Schema from, Schema to) {
    List<String> newNames = to.fields().stream().map(Schema.Field::name).toList();
    List<Integer> targetIndexes = new ArrayList<>();
    List<ValueConverter> fields = new ArrayList<>();
    for (Schema.Field field : from.fields()) {
      String path = "field " + from.name() + "." + field.name();
      int index = newNames.indexOf(mapName(from, to, field.name(), newNames));
      if (index < 0) {
        losses.add(path + " of " + subject);
        mergeCount++;
        fields.add(
            new SchemaResolver(MigrationRules.NONE).resolve(path, field.schema(), field.schema()));
      } else if (targetIndexes.contains(index)) {
        fields.add(refuse("two fields would become " + to.name() + "." + newNames.get(index)));
      } else {
        fields.add(resolve(path, field.schema(), to.fields().get(index).schema()));
      }
      targetIndexes.add(index);
    }
    byte[][] defaults = new byte[newNames.size()][];
    for (int index = 0; index < defaults.length; index++) {
      try {
        defaults[index] =
            targetIndexes.contains(index)
                ? new byte[0]
                : encodeDefault(from, to, to.fields().get(index));
      } catch (IllegalArgumentException e) {
        fields.add(
            refuse(
                "the added field %s.%s has no valid default: %s"
                    .formatted(to.name(), newNames.get(index), e.getMessage())));
      }
    }
    return (source, target) -> {
      byte[][] values = defaults.clone();
      Encoder value = new Encoder();
      for (int index = 0; index < fields.size(); index++) {
        value.reset();
        fields.get(index).convertValue(source, value);
        if (targetIndexes.get(index) >= 0) {
          values[targetIndexes.get(index)] = value.toByteArray();
        }
      }
      for (byte[] bytes : values) {
        target.writeRaw(bytes, 0, bytes.length);
      }
    };
  }

  private byte[] encodeDefault(Schema from, Schema to, Schema.Field field) {
    Optional<String> ruleName = findRuleName(rules.defaults(), from, to, field.name());
    ruleName.ifPresent(usedRuleNames::add);
    String name = to.name() + "." + field.name();
    Schema schema = field.schema();
    Encoder value = new Encoder();
    if (ruleName.isPresent()) {
      String text = rules.defaults().getOrDefault(ruleName.get(), "");
      ScalarText.writeValue(schema, text, value);
    } else if (schema.kind() == Schema.Kind.RECORD) {
      schema
          .fields()
          .forEach(
              nested -> Codecs.BYTES.writeRecord(value, encodeDefault(schema, schema, nested)));

    } else if (!List.of(Schema.Kind.OPTIONAL, Schema.Kind.LIST, Schema.Kind.MAP)
        .contains(schema.kind())) {
      throw new IllegalArgumentException(
          "make it Optional, or upgrade with --default " + name + "=VALUE");
    } else {
      value.writeUnsigned(0);
    }
    return value.toByteArray();
  }

  private String mapName(Schema from, Schema to, String oldName, List<String> newNames) {
    Optional<String> ruleName =
        findRuleName(rules.renames(), from, to, oldName)
            .filter(name -> newNames.contains(rules.renames().get(name)));
    ruleName.ifPresent(usedRuleNames::add);
    ruleName.ifPresent(
        name ->
            changesByRenameName
                .computeIfAbsent(name, unused -> new LinkedHashSet<>())
                .add(new TypeChange(from, to)));
    return ruleName.map(rules.renames()::get).orElse(oldName);
  }

  /** A rule may use the old or the new name of a class. */
  private static Optional<String> findRuleName(
      Map<String, String> table, Schema from, Schema to, String member) {
    return Stream.of(from, to)
        .map(type -> type.name() + "." + member)
        .filter(table::containsKey)
        .findFirst();
  }

  private ValueConverter refuseChange(String path, Schema from, Schema to) {
    return refuse(
        "%s changes from %s to %s, which cannot hold every old value"
            .formatted(path, from.describeStructure(), to.describeStructure()));
  }

  private ValueConverter refuse(String reason) {
    String message = subject + ": " + reason;
    violations.add(message);
    return (source, target) -> {
      throw new IllegalArgumentException(message);
    };
  }
}
