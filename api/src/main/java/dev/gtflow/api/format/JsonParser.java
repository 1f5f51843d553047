package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a JSON object into a record's fields. Unknown members are validated and skipped. */
final class JsonParser extends RecordParser {
  private interface ValueReader {
    Object readValue(JsonScanner scanner);
  }

  private final List<FieldSpec> fields;
  private final MemberTable members;
  private final ValueReader[] readers;

  /** Each field's name, closing quote and colon; empty if a search for that could mislead. */
  private final String[] searchPatterns;

  JsonParser(List<FieldSpec> fields) {
    this.fields = fields;
    members = new MemberTable(fields);
    searchPatterns =
        fields.stream().map(field -> createSearchPattern(field.name())).toArray(String[]::new);
    readers = fields.stream().map(JsonParser::createReader).toArray(ValueReader[]::new);
  }

  @Override
  Object[] parseFields(Text line) {
    JsonScanner scanner = new JsonScanner(line);
    Object[] values = readRecord(scanner);
    scanner.requireEnd();
    return values;
  }

  /** The first member of that name decides, since a second one makes the line invalid. */
  @Override
  Object parseField(Text line, int fieldIndex) {
    int valueIndex = searchValue(line, fieldIndex);
    if (valueIndex >= 0) {
      return readers[fieldIndex].readValue(
          new JsonScanner(line.slice(valueIndex, line.getLength())));
    }
    JsonScanner scanner = new JsonScanner(line);
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.advanceMember()) {
      if (scanner.readName().equals(members.getName(fieldIndex))) {
        return readers[fieldIndex].readValue(scanner);
      }
      scanner.skipValue();
    }
    throw createFieldError(fieldIndex, "is missing");
  }

  @Override
  FieldIndex createFieldIndex() {
    return new JsonFieldIndex(this, fields);
  }

  MemberTable getMembers() {
    return members;
  }

  /**
   * Returns the index of a field's value without scanning the members before it, or -1. In a valid
   * line, a match that follows no escape and no nested object can only be a top-level name.
   */
  private int searchValue(Text line, int fieldIndex) {
    String pattern = searchPatterns[fieldIndex];
    String characters = copyAsLatin1(line);
    int index = characters.indexOf(pattern);
    // As unsigned, "not found" is above every index.
    return index > 0
            && characters.charAt(index - 1) == '"'
            && Integer.compareUnsigned(characters.indexOf('\\'), index + pattern.length()) >= 0
            && Integer.compareUnsigned(characters.indexOf('{', 1), index) > 0
        ? index + pattern.length()
        : -1;
  }

  private Object[] readRecord(JsonScanner scanner) {
    Object[] values = new Object[readers.length];
    Text[] similarNames = null;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.advanceMember()) {
      Text name = scanner.readName();
      int index = members.findField(name);
      if (index < 0) {
        int similarIndex = members.findFieldIgnoringCase(name);
        if (similarIndex >= 0) {
          similarNames = similarNames == null ? new Text[values.length] : similarNames;
          similarNames[similarIndex] = name;
        }
        scanner.skipValue();
      } else if (values[index] == null) {
        values[index] = readField(scanner, index);
      } else {
        throw createFieldError(index, "occurs twice");
      }
    }
    fillAbsentFields(values, similarNames);
    return values;
  }

  Object readField(JsonScanner scanner, int index) {
    try {
      return readers[index].readValue(scanner);
    } catch (InvalidRecordException e) {
      throw e.addFieldName(fields.get(index).name());
    }
  }

  /** An optional field is not absent if a member may have been meant for it. */
  private void fillAbsentFields(Object[] values, Text @Nullable [] similarNames) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] != null) {
        continue;
      }
      if (similarNames != null && similarNames[index] != null) {
        throw createFieldError(
            index, "is missing; member \"" + similarNames[index] + "\" has another letter case");
      }
      if (!fields.get(index).isOptional()) {
        throw createFieldError(index, "is missing");
      }
      values[index] = Optional.empty();
    }
  }

  private InvalidRecordException createFieldError(int index, String problem) {
    return new InvalidRecordException("field \"" + fields.get(index).name() + "\" " + problem);
  }

  /** The quote before a letter cannot be a closing one. */
  private static String createSearchPattern(String name) {
    return !name.isEmpty() && Character.isLetter(name.charAt(0)) && !JsonScanner.needsEscapes(name)
        ? copyAsLatin1(Text.of(name + "\":"))
        : "";
  }

  /** Returns one character for each byte. In JDK 17, only a String has a vectorized search. */
  private static String copyAsLatin1(Text text) {
    return new String(text.getArray(), text.getOffset(), text.getLength(), ISO_8859_1);
  }

  private static ValueReader createReader(FieldSpec field) {
    return switch (field.kind()) {
      case BOOLEAN -> JsonScanner::readBoolean;

      case UNION -> throw new IllegalArgumentException("a FieldSpec describes a union as a record");
      case INT, LONG, DOUBLE, FLOAT, DECIMAL ->
          scanner -> ScalarParser.parseScalar(scanner.readNumber(), field);
      case STRING, BYTES, ENUM, INSTANT, DATE, DURATION, UUID ->
          scanner -> ScalarParser.parseScalar(scanner.readString(), field);
      case RECORD -> {
        JsonParser parser = new JsonParser(field.children());
        yield field.constants().isEmpty()
            ? parser::readRecord
            : scanner -> requireOneMember(parser.readRecord(scanner), field.constants());
      }
      case OPTIONAL -> {
        ValueReader element = createReader(field.getElement());
        yield scanner ->
            scanner.tryConsumeNull() ? Optional.empty() : Optional.of(element.readValue(scanner));
      }
      case LIST -> {
        ValueReader element = createReader(field.getElement());
        yield scanner -> readList(scanner, element);
      }
      case MAP -> {
        ValueReader element = createReader(field.getElement());
        yield scanner -> readMap(scanner, element);
      }
    };
  }

  /** Returns the optional {@code values} of a union, or throws unless exactly one is present. */
  private static Object[] requireOneMember(Object[] values, List<String> memberNames) {
    if (Stream.of(values).filter(value -> ((Optional<?>) value).isPresent()).count() != 1) {
      throw new InvalidRecordException("the value needs exactly one of the members " + memberNames);
    }
    return values;
  }

  private static List<Object> readList(JsonScanner scanner, ValueReader element) {
    List<Object> list = new ArrayList<>();
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.advanceElement()) {
      list.add(element.readValue(scanner));
    }
    return list;
  }

  private static Map<Text, Object> readMap(JsonScanner scanner, ValueReader element) {
    Map<Text, Object> map = new LinkedHashMap<>();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.advanceMember()) {
      Text name = scanner.readName();
      if (map.put(name, element.readValue(scanner)) != null) {
        throw InvalidRecordException.ofValue(name, "occurs twice");
      }
    }
    return map;
  }
}
